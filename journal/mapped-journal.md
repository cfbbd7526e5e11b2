# The device writes of a commit: the inode and the second copy

## Problem

In the main job, 240 nodes commit 20,000 times per second to one disk with ext4 without a journal. It took 455 to 520 MB/s in up to 64,000 requests/s,
for 180 MB/s of pieces. A block trace showed two writes per commit: the journal's entry, and **the journal's inode** (19,000/s, 79 MB/s). Every write changes the
modification time, and on this file system `fdatasync` stores that. The index took 3 to 9% of the pieces' bytes on 12 nodes, and has no write-ahead log.

The trace also showed bursts. All nodes fill half of their journal at the same rate, so about 200 of them wrote back 1 to 2 MB each within 200 ms.

## Options

A scratch program ran one process per node, with a commit every 12 ms of the pieces of `documents`. Its first row reproduces the cluster's 2.4 to 2.7 bytes per byte.
The counts are from 24 writers on a loop device, and omit the one flush of each commit. The times are from 240 writers on the virtual machine's disk, in two runs of 2 s
**at a load average of 50 to 65**.

| A batch becomes durable by | Bytes per byte of pieces | Writes per commit | Commit p50, ms | p99, ms |
|---|---|---|---|---|
| A direct write to the journal up to 32 KiB, else a sync of the segment (before) | 2.45 | 2.02 | 2.3; 2.4 | 15; 17 |
| The same up to 256 KiB | 2.75 | 2.01 | | |
| **A mapped write and `msync`, up to 256 KiB (chosen, otherwise)** | 2.33 | 1.07 | 0.7; 0.5 | 7.6; 4.5 |
| **Up to 32 KiB (chosen, on a congested disk)** | 2.04 | 1.11 | 0.4; 1.0 | 2.1; 15 |
| Up to 16 KiB | 1.99 | 1.22 | | |
| The same with an allocated segment | 1.96 | 1.14 | 0.4; 0.7 | 1.3; 7.7 |
| Up to 8 KiB, with an allocated segment | 1.82 | 1.38 | 0.5; 0.9 | 1.5; 18 |
| A sync of the segment | 2.30 | 2.75 | | |
| A sync of an allocated segment | 1.98 | 2.00 | 7.7; 7.8 | 30; 29 |
| A direct write of pages into an allocated segment | 1.98 | 2.00 | 4.2; 1.6 | 16; 13 |
| The same in sectors of 512 bytes | 1.71 | 1.87 | | |

Requests decide the latency, and bytes hardly do: the variants that write each byte once are the slowest. [The reason](writeback-throttling.md) is in the kernel.

## The mapping

A write through a shared mapping changes the modification time only when it dirties a clean page. `MappedWriter` dirties the next 256 KiB of the ring in one step, and
`msync` writes only the pages of the entry. That is a documented sync of the written file, unlike the flush through another file that 06dac097 deleted.
On 12 real nodes with 1,400 to 1,500 commits/s, the metadata writes fell from 1,500/s to 58/s.

**It gains only on ext4 without a journal, which a deployed node refuses.** The supported file systems write no inode for this sync, so they keep `O_DIRECT`.
The mapping gives a trial or a benchmark on that file system their number of writes.

- The copy is `process_vm_readv`, so an unreadable or truncated page gives an error instead of `SIGBUS`. After any failure the file uses `O_DIRECT`.
- The ring's pages are read with `POSIX_FADV_WILLNEED` and `MADV_RANDOM`. A sync would write a large folio whole.
- It costs the ring's size in page cache, at most 4 MiB, and one read of the ring per start.
- With `msync` replaced by a write-back without a flush, `test_power_loss.py` fails on this file system.

## The limit of 16 KiB: built, and dropped

The limit of 32 KiB holds only while the commit interval is 8 ms or more, and not for a backlog of 16 records. Commit a2c7c506 had a limit of 16 KiB that also held between periodic polls, for a backlog too.
Every eighth commit then synced the segment, which saved bytes and left the journals nearly empty. The model, whose runs lasted 2 s, showed no harm. Whole cycles did.

A temporary build chose the variant. The cycles were cut to 60 s without the audit, on an idle 32-core machine. Each row has the write p99 of one cycle's six windows, in ms. The rack returns in the fifth.
*Random level* means that each background sync draws the level of the next one between 1/8 and 1/2 of the ring, instead of half.

| Without [the pause](writeback-throttling.md) | First cycle | Second cycle |
|---|---|---|
| Direct, 32 KiB (before) | 721, 434, 190, 92, 590, 1,819 | 209, 193, 180, 77, 145, 186 |
| The same with the random level | 336, 215, 52, 44, 160, 133 | 279, 59, 57, 62, 174, 178 |
| Direct, 16 KiB | 199, 655, 295, 124, 270, 696 | 516, 67, 42, 82, 381, 303 |
| Mapped, 32 KiB, random level | 96, 38, 283, 39, 152, 614 | 623, 381, 83, 40, 274, 1,114 |
| Mapped, 16 KiB | 721, 3,080, 2,851, 1,294, 3,637, 4,260 | 141, 66, 91, 106, 1,130, 1,008 |
| The same with a slower catch-up | 114, 37, 39, 103, 389, 483 | 124, 44, 91, 49, 672, 672 |

The second series also had a cheaper catch-up, so the tables do not isolate the pause.

| With the pause | First cycle | Second cycle | Third cycle | Quiet windows: MB/s; requests/s |
|---|---|---|---|---|
| Mapped, 16 KiB | 1,720, 3,277, 2,949, 2,130, 1,835, 2,195 (4.5 cores stolen) | 377, 178, 211, 58, 126, 92 | 113, 42, 41, 57, 143, 54 | 385 to 400; 46,000 |
| **Mapped, 32 KiB, random level (chosen)** | 184, 283, 49, 48, 201, 414 | 356, 54, 41, 47, 91, 86 | 190, 162, 45, 40, 207, 246 | 435 to 470; 44,000 |
| Direct, 32 KiB, random level | 77, 64, 152, 57, 101, 348 | 190, 168, 52, 59, 369, 315 | 78, 60, 67, 56, 88, 56 | 465 to 515; 58,000 |
| Mapped, 32 KiB also between periodic polls, random level, a pause of up to 40 ms | 1,147, 44, 48, 51, 116, 97 | 81, 348, 680, 39, 111, 803 | 795, 61, 42, 141, 246, 93 | 405 |

In a slow episode, the variants that sync the segment for a backlog reached 0.8 to 3.3 s, and those that journal it at most 0.4 s. Such a sync has four requests in series, and slower commits have larger batches.
The mapping lowers the quiet windows from 52 to 67 ms to 40 to 49 ms, and **does not lower the worst window**: 246 to 414 ms with it, and 88 to 369 ms without.
The chosen variant writes 2.4 to 2.6 bytes per byte of pieces, so **the target of 1.8 is missed**.

## What stands in the way of 1.4

New blocks are durable only with a write of metadata, and blocks that were written before have cost their bytes already. So each commit writes at least one page
or its whole batch beyond the log's 1.1 bytes per byte. With 9 KB of pieces per commit, that is at least 1.5. The row with 1.82 has 13% more writes than that of 16 KiB, and a
saturated disk completed 13 and 18% fewer of its commits than with 16 KiB and the same allocation. The row with 1.71 leaves no piece in the page cache, which a catch-up reads.

Allocated segments would save 7% of the writes. They were not built, because the quota and the handling of `ENOSPC` would have to count the allocation.
