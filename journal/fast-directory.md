# Flash beside a hard disk

## Problem

The peak asks each node for about 1,000 piece reads and 500 durable appends per second. A hard disk does 125 operations, and
with one directory it also holds the index.

## Options

| Design | Why not, or why |
|---|---|
| The index and the journal on flash, and one log on the hard disk | Every document read is still a seek. |
| Two logs, with large pieces written straight to the hard disk | Replay needs an order between the logs, a client's upload waits behind seeks, and concurrent uploads interleave their rows. |
| A cache below the file system, such as bcache | It cannot tell a record from a video, and losing it in write-back mode loses the whole disk. |
| **One log on flash, and immutable segments on the hard disk** | The write path is unchanged, and the hard disk gets only sorted runs. Each byte is written to the flash first, and large pieces twice in all. |

Only the last was built; the others were rejected on paper.

## Decisions

**A cold segment has blocks only, and a random id.** Records and marks stay on flash, so losing the flash leaves what looks like an
empty disk with some verified blocks, and no stale mark or deleted key can return. With random ids, no pair of old or new
directories can disagree on what a file contains: a start only has to compare names and sizes. The manifest at the end lets a
rebuild read one range per segment instead of the whole disk.

**A move is not logged.** As in garbage collection, only the index changes, and the source is deleted after a flush. The shortcut that
deletes dead segments without a flush on a full file system relies on a replay, so it is off while a move is not flushed.

The next two decisions were [later replaced](disk-queue.md).

**Small pieces leave oldest first, unless a Bloom filter has seen them read.** A second read from the hard disk brings one back. The
first read does not, or a rebalance would flood the flash.

**Read-ahead lengthens the read, and keeps no buffer.** The page cache already holds the data, and serves it with `sendfile`.

**A node with pieces gains the directory at a restart, and only at feature version 2.** Pairing as soon as the version rises would
restart every prepared node at once.

## What the tests found

- A burst filled the flash within the 50 ms between two passes of reclamation, and got 507, because the last pass had found nothing to
  do. A newly sealed segment now counts as pending work, so the record waits.
- The map archive first stayed on the hard disk. The simulator replaced that disk, and the node exited, since it held records
  without an archive. The archive now shares the disk of the records.
- The refill of a replaced hard disk counted as scrub repairs, and would have run as an unthrottled catch-up. The pairing now marks
  the shards as not filled.
- Repaired blocks waited without a deadline for the flash to leave its nearly full state. Clients that write faster than the hard disk
  keep it in that state, so no catch-up, rebuild or move stored a block. The tests had no repair during such a load; a model-made review
  found it. The wait now ends after 1 s, and the blocks then queue with those of the clients.

## Result

The first design missed the target; [disk-queue.md](disk-queue.md) continues from here. One modelled run of `./dev bench hard-disks --objects 100000 --duration 20`, on 32 otherwise idle cores with
1% CPU steal, offered 1,750 requests/s to 12 nodes, with 18% of the pieces' bytes on the hard disks. It completed 984 per second,
with a read p99 of 12 to 15 s and 2 failed requests. The lease took 0.6 s, and the rebalance moved 1.0 MB/s.

The likely cause is arithmetic, but was not confirmed by a count of the seeks. No piece has been read when the preload demotes it, so
the cold ones are as popular as the others: 18% of 1,000 piece reads are 180 seeks per second, and a disk does 125. The queue grew
from the second second on, before promotions could help. The next steps are to demote the largest small pieces first, since 3% of
the documents hold a third of the bytes, and to promote at the first read by a client.

A second run kept every piece on the flash. It completed 1,573 requests per second without an error and moved 26.8 MB/s. Its read p99
was 4.9 ms in the steady part, but 2.3 s during the lease and the rebalance. That is not explained.

## Limits

- The scrub reads cold segments in the order of their ids, so it seeks once per step.
- A move reads its source by write id. That is the order within a cold segment, but it still costs a seek per shard and segment.
- Large pieces that are on the flash at a restart stay there until their segment is the oldest.
