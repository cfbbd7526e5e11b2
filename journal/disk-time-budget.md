# One budget of time per disk

## Problem

Beside a refill, ranges of 8 MiB had a p99 of 2.3 to 2.5 s instead of 120 to 140 ms. A source kept 250 ms of repair reads in the disk's queue, and another 250 ms of moves.
An audit had no limit, and the demotion a rule of its own. A range reads each disk several times in a row, and waited each time.
The leader's [latency feedback](latency-feedback.md) counts only requests of up to 1 MiB.

## Options

| Option | Outcome |
|---|---|
| Let the leader also compare the latency of large requests | Not built. It reacts after 10 s, needs a target per size, and keeps a quarter of 1 GiB/s, which still saturates 11 disks |
| The kernel's I/O priorities | Not built. They depend on the I/O scheduler, and neither the simulator nor the disk model has them |
| A fixed share of the time | Not built. A range waits for the slowest of 8 disks, so it meets a step at almost any share. The length of the step decides |
| Turns in the store, short steps, and pauses while clients read | **Chosen.** It sees every client read, whatever its request's size, and needs no setting |

`DiskTimeBudget` replaces the two `ReadQueue`s and the demotion's pause. The scrub keeps its own pause, because the budget does not see clients' writes.

## Measurements

**Modelled**, with the setup of [long batches](long-repair-batches.md#measurements), at 8 ranges/s. One run each, of 15 to 40 s, so a p99 rests on 120 to 320 ranges.

| Step | Median, ms | p99, ms | p99 without a refill | Refill, MB/s |
|---|--:|--:|--:|--:|
| Before, 2 runs | 819, 1,098 | 2,490, 2,327 | 122, 141 | 17 |
| Long batches; one turn at a time, steps of 2 MiB, a pause only while a read is pending | 233 | 356 | 94 | 58 |
| Pauses accumulate, and last 2 latencies beyond a slow read | 162 | 279 | 82 | 48 |
| Long reads bypass the page cache | 119 | 250 | 79 | 51 |
| Pauses last 5 latencies beyond any read | 74 | 283 | 81 | 35 |
| The destination writes short runs once a client has read either of its disks; a turn yields for 1 s | 67 | 154 | 73 | 38 |
| The last, but through the page cache | 111 | 274 | 98 | 35 |
| The last, but no disk is ever contended | 55 | 1,851 | 74 | 28 |

A wrong guess was that the missing slot makes ranges slow: with the refill throttled to 1 MiB/s, their p99 was 75 ms.

Those runs had rows of 8 x 64 KiB. With long runs per slot, a range that needs the missing slot reads 8 times its bytes, which dominates the p99. Three runs, of 200 ranges per column:

| p99 without a refill, ms | With the slot missing, and its refill throttled to 1 MiB/s | Beside the refill | Refill, MB/s |
|--:|--:|--:|--:|
| 91 | 154 | 229 | 46 |
| 102 | 244 | 213 | 30 |
| 92 | 143 | 150 | 14 |

The aim was twice the first column. The first two runs miss it, at 2.5 and 2.1 times. Why the third refill was so slow is unknown; its rate includes the swaps.

## What it does not cover

- The log's batches on a disk without flash, compaction's reads and the index's own compactions take no turns. Client writes cause no pause.
- A client's first read after 10 s can wait for 4 turns, or for a write of 16 MiB.
