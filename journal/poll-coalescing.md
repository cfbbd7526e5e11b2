# One batching point per round: polls, commits and journal bytes

## Problem

At 35,000 requests/s on 240 nodes, a steady window had a write p99 of 45 to 74 ms and kept 17 of the nodes' 23 CPUs busy.
A profile gave 7.5 cores to the nodes' event loops, 4.7 to their disk threads and 3.0 to the load generator. No function had
more than 7%. Each round of a write also waited twice: up to 4 ms in the gateway's relay, and up to 16 ms for the node's commit.

## Method

A temporary build read its parameters from shared memory. One cluster ran `documents` at 35,000 requests/s while the variants
took turns of 2 to 6 s, 3 to 5 times each, and the first second of a turn was dropped. The machine was a 32-core virtual one that ran
nothing else. Its host took between 0.0 and 5 cores, so **only rows of one table compare**. Times are in ms. "Cores" are those of
the nodes' CPUs, with the load generator.

## Polls

The relay's delay exists to save the nodes' wake-ups. A node can save them itself by not reading its sockets, and can align that
with its commits, so that a write waits once per round. All rows have a fixed commit interval of 12 ms. Steal was 0.1 to 0.2 cores.

| Relay delay | Poll interval | Write p50, p99 | Read p50, p99 | Gateway cores | Cores | Wake-ups per node and second |
|---|---|---|---|---|---|---|
| 4 | None | 34, 46 | 9, 19 | 5.9 | 15.6 | 549 |
| 1 | None | 31, 48 | 7, 15 | 6.9 | 17.4 | 731 |
| 0 | 4 | 27, 36 | 5, 13 | 6.9 | 16.8 | 489 |
| 1 | 4 | 28, 37 | 6, 13 | 6.3 | 16.5 | 489 |
| 2 | 4 | 29, 40 | 7, 17 | 5.7 | 16.0 | 490 |
| 1 | 6 | 28, 35 | 7, 14 | 6.2 | 15.4 | 407 |
| 1 | **12** | 28, 35 | 12, 24 | 6.2 | 13.7 | 309 |

Reads pay for it, but they had 30 ms to spare and writes had none. With 4 gateways at 25,000 requests/s, a poll interval of 4 ms
alone took the write p99 from 108 to 62 ms: each gateway's relay batches only its own calls. The relay keeps 2 ms, which saves 0.5
cores on each side. A cap of 16 ms for the polls showed no further gain on a noisy host.

The interval must be zero where it gains nothing. Each of these triggers alone is wrong:

| Trigger | Fault |
|---|---|
| The commits are paced | A private hard disk is paced too, and its node has an idle CPU |
| The CPU delay is high | 12 busy nodes in a closed loop would throttle themselves, and so would one sequential client on a busy machine |

So the interval follows the CPU delay in excess of the thread's own run time per wake-up, and is scaled by the requests that a poll
collects. On 12 nodes, `small-put` with 256, 16 and 1 connections gave 24,243, 3,855 and 493 requests/s without the new pacing, and
24,313, 3,681 and 489 with it (one run each; the commit gain was then lowered from 12 to 8).

We expected the validation of cached reads at the monitors to take reads out of this delay. At first it did not: the median stayed at 12 ms,
because each round's seal check waited for the polls of 5 nodes. Those nodes now poll at once, and the median is 5 ms.

## The commit interval

A write waits for the longest interval of 10 nodes. With an average over 8 batches, the nodes of one disk disagreed: some loaded
the disk with short intervals, and others set the latency with 16 ms. Steal was 0.6 to 1.2 cores.

| Interval | Write p50, p99 | Disk requests/s | Mean disk request |
|---|---|---|---|
| Average of 8 batches, plateau at 10 | 39, 70 | 44,000 | 1.43 |
| Average of 64, square root, 16 at an excess of 4 | 34, 58 | 42,000 | 0.82 |
| The same, 16 at an excess of 2 | 34, 57 | 37,000 | 0.66 |
| Fixed at 12 | 37, 62 | 39,000 | 1.06 |

We took an excess of 3 ms. The first version reacted too slowly for `SlowSyncsLeadToFewerBatches`, so the average is short
while the disk keeps up. A batch no longer starts early with an arriving record, since the poll and the timer are one wake-up.
Pulled records and repaired blocks no longer end the interval: a returning rack had committed as often as it could.

## Writing each byte once: not reached

The disk takes 470 MB/s for 180 MB/s of pieces. The log's records are about 220 MB/s, and the journal repeats them in whole pages.

| Design | MB/s | Remark |
|---|---|---|
| Journal batches up to 256 KiB | 484, measured | |
| Up to 32 KiB; up to 16 KiB | 421; 402, measured | Write p99 42, 39 and 40 for the three limits, with 41,000, 42,000 and 46,000 disk requests/s. Each sync of a segment rewrites a partial page and the inode. **32 KiB is chosen**, for a congested disk only: on an idle one the journal is faster |
| No journal, with buffered segments | 340, calculated | Two device writes per commit instead of one, and the requests are the disk's limit |
| `O_DIRECT` into allocated segments | 285, calculated | The same. A catch-up would also read 1.6 million small pieces from the disk instead of the page cache |
| `FALLOC_FL_WRITE_ZEROES`, so that no inode changes | 210, calculated | The device has no such command |
| Journal entries in sectors instead of pages | 35 less, calculated | A format change for 7%; not built |

## No gain

- Nodes on 2, 5 or all 23 CPUs instead of one. We expected a shorter tail from shared queues. In cycles on a noisy host, 5 and 23 CPUs cost 1.3 cores more, and the p99 was no better.
- A gateway on 8 CPUs instead of 9.
- 64 instead of 16 queued records to end the commit interval.

## Open: the slow episodes of the disk

[A later entry](writeback-throttling.md) found a cause in the kernel.

With all of this, 4 of 6 full cycles had two to four windows in which the benchmark's own probe needed 5 to 64 ms for a sync, instead of 2.
Release 0.1.0 has such episodes too, but two of the changes above may make them more likely, and neither was tested against that:

- The limit of 32 KiB for the journal. Of the exploratory cycles, 2 of 3 with such a limit had an episode, and about 1 of 7 without one.
- The pacer's lower gain. Quiet windows at 20,000 requests/s make 52,000 to 59,000 disk requests/s, which leaves the disk no slack. The best
  exploratory cycle had a gain of 12 and an excess of 2 ms, and about 40,000 requests/s.

The next measurement should alternate full cycles with and without each, at 20,000 and 35,000 requests/s, and include release 0.1.0 at 20,000.
