# Sharing a hard disk

## Problem

With a fifth of the documents' bytes on modelled hard disks, 12 nodes [completed](fast-directory.md#result) 984 of 1,750
requests/s. Video, the scrub and moves had no order on the disk at all.

Every figure here is from one run of `./dev bench hard-disks`, on modelled disks (8 ms per seek, 200 MB/s), on a 32-core virtual
machine. The seek counts of the first table come from a busy machine; all other runs had it to themselves.

## Documents

The roofline is 12 x 125 = 1,500 seeks/s. 1,400 of the requests per second read data, from 8 disks each, so at most 13% of the reads
may be cold. A read that waited for a seek was also hedged after 3 to 15 ms, which can make it 12 seeks and the bound 9%.

| 80,000 objects | Bytes on the hard disk | Seeks/s per disk | Requests/s | Seeks per request |
|---|--:|--:|--:|--:|
| Oldest pieces first (5931e3a) | 18% | 112, of which 5 read ahead in vain | 860 | 1.6 |
| Largest first, promotion at the first read, no seek in the first round | 16% | 6.5 | 1,713 | 0.05 |

The three changes were measured only together. By arithmetic nearly all of the gain is the first: 1.5% of the objects hold a third of the bytes.

| Which pieces leave | Outcome |
|---|---|
| Those above a global size threshold | It needs a histogram that survives restarts, and each lowering scans all of the flash. Not built |
| In the oldest segment, whole size classes from the top until a quarter of it is free | **Chosen.** It has no state. A recently read piece counts as 16 times smaller |

The price is up to 3 bytes of compaction on the flash per byte that leaves, where whole old segments needed almost none. A saturating
preload into a flash of 97 MB (`--objects 50000 --cold-percent 72`) got one 503 on a busy machine. The rate of such an ingest was not
compared with that of the old order.

## Video

A run of r MB gets r / (r + 1.6) of the sequential rate. The old read-ahead grew from 128 KiB to 3 MiB as it recognized a stream. The
gateway knows the range, so it now tells the node. The goal is 60% of the 188 MB/s that the documents leave, or 113 MB/s per disk.

| Attempt | Streams | MB per seek | MB/s per disk | MB/s at the clients, per disk |
|---|--:|--:|--:|--:|
| Turns of 8 MiB, first run 4 MiB, hedges after 500 ms; cold segments of at most 17 MB, which split the pieces | 24 | 2.5 | 100 | 114 |
| The same with cold segments of up to 70 MB | 24 | 3.8 | 118 | 84 |
| Hedges after 2 s, unless the owner is silent | 16 | 3.6 | 100 | 113 |
| **Turns of 16 MiB, first run 8 MiB** (two runs) | 16 | 4.5, 4.4 | 112, 112 | 126, 136 |

The clients' rate includes hits of the page cache, and the disks' rate includes read-ahead that nobody used, so the benchmark takes the
lower one. In the second row the queues were longer than the hedge delay, and each hedge made a further disk read a whole run.
In the last, the disks are idle 14% of the time, because each stream waits for the slowest of its 8.

## Moves and rebuilds

A cold segment is sorted by shard, so a source reads 1 MiB beyond each piece instead of sweeping all moving groups together. A rebalance
reached 43 MB/s beside the documents, and 47.5 MB/s with video and the scrub, when turns still had 8 MiB.

**The rebuild of a hard disk beside saturating video misses 33 MB/s.** That rate needs 24 MB/s from each of 11 sources, or about a fifth
of their time, and the class may take half.

| Attempt | MB/s |
|---|--:|
| The sources stay the same for 64 MiB of a piece; turns of 8 MiB | 9.8 |
| Two large pieces at a time with a shared buffer, three times as many small batches; turns of 16 MiB | 14.1 |
| Four large pieces, each with its own buffer, on the guess that one waiting piece took the whole shared one | 12.3 |

The additional small batches were removed after these runs, because they more than doubled the reads of a source with one directory in `DiskOrderTest`.

The rebuild does not use its share, so it is bound by latency. The likely cause is that a batch waits for the running turn on the slowest
of 8 sources, once for each of a shard's cold documents, which lie in a dozen segments at this scale. That was not confirmed. The next
steps are to time the batches, and to end a stream's turn early for a class that is behind its share.

The simulator showed another loss: concurrent reads each opened the segment, finished in any order, and started up to 8 runs for two
pieces. The opens are now serial.

## The read p99 of 2.3 s

It did not recur. Commit 5931e3a ran twice with every piece on the flash, once with the original benchmark and model, and had a read p99 of 19.5 and
20.5 ms during the lease and the rebalance. Its cause is therefore unknown. Reading the code found two ways in which a move could delay clients
on flash, and both are closed:

- All ranges of all requests of a move entered the queue of the two reader threads at once. They now take 4 turns.
- Completions that a busy CPU had spaced by 2 ms made flash count as a disk that seeks. The source then read up to 2 MiB for two
  pieces, which can keep the spacing high. A fast directory no longer does that; a single directory still can.
