# What a small write costs on 240 nodes that share a disk

## Problem

With 64 connections, the preload of the maintenance cycle writes about 4,000 objects/s on 36 nodes and
about 1,100/s on 240. A write is 24 durable steps. Spread over 240 logs they hardly ever share a sync, and
the customer's 5,000 writes/s would need 120,000 syncs/s from the one test disk.

All figures here are measured on a 32-core virtual machine (AMD EPYC, ext4 without a journal, one virtio
queue) **under other load**, with load averages of 19 to 110. They compare options; they are not results.

## The disk

Threads that each write 6 to 8 KB to their own file and call `fdatasync`, 2 s, one run:

| File | 240 writers | p50 | CPU per sync | 12 writers |
|---|---|---|---|---|
| Appended | 8,700/s | 22 ms | 353 us | 9,800/s |
| Zero-filled beforehand | 13,000/s | 17 ms | 281 us | 17,400/s |
| Appended, `O_DIRECT` | 14,000/s | 16 ms | 255 us | 11,600/s |
| Zero-filled, `O_DIRECT` | 17,100/s | 13 ms | 217 us | 20,900/s |

Once the disk is saturated, a write waits for two syncs and for the ones ahead of them. At these latencies
that alone uses up the 50 ms.

## Tried: zeros ahead of the log (commit e3ce923, reverted)

The log writer extended a segment by 256 KiB of zeros ahead of small batches. `./dev bench throughput
--workload small-put --connections 256`, alternating, in requests/s:

| Nodes | Appending | With zeros |
|---|---|---|
| 12 | 13,113; 12,656; 13,846 | 13,365; 13,576; 13,474 |
| 240 | 2,297; 1,556 | 1,895; 1,623 |

The guess of 1.5x from the table above was wrong. A profile of the changed nodes still had 4% of the samples
in `sync_inode_metadata`, so the inode was written all the same. A likely cause, not confirmed, is the
modification time: the `fstat` that follows each sync makes the kernel give the next write a new one. The
change also had a defect: compaction would take a zeroed tail of real records for unwritten space.

## Where the time goes

At 240 nodes a write cost 5.1 to 5.7 ms of node CPU, against 0.8 ms at 12. Of the nodes' samples, 56% were
in the kernel: 21% in the scheduler, 15% in `fdatasync` and 10% in `sendmsg`. Applying records to the
index was 12%.

## Not tried

- One durable round for a small object. A record could then be durable where fewer than 8 pieces are, so a
  read would need a proof that lets it ignore such a record, and reconciliation must not spread it.
- `O_DIRECT` with recycled segments. Fresh pieces would then need a cache of our own. A direct journal
  beside buffered segments was built instead; see [group-commit.md](group-commit.md).
- Validating a cached object with 5 replies: they intersect the 8 that a read has already seen. This rule
  proved wrong; [gateway-cache.md](gateway-cache.md) has the rules that were built.
