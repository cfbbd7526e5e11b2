# A steadier commit interval, and cheaper maintenance steps

## Problem

After [poll coalescing](poll-coalescing.md), cycles at 35,000 requests/s still had a write p99 of 60 to 115 ms in most windows. A window
fails with 500 writes above 50 ms, which is one disturbance of 100 ms. Two earlier changes were under suspicion: the journal's
limit of 32 KiB on a congested disk, and the pacer's lower gain.

## Method

Experiment builds read their parameters from shared memory: commits e5a4aac, d9bb6a9, f336ba5, b932a82 and bdf9052, with the scripts in their `exp/`.
They ran `documents` at 35,000 requests/s on 240 + 20 nodes and an otherwise idle 32-core virtual machine, each on a fresh one.
In a **sweep**, a rack is stopped, the rebalance runs, and the variants take turns of 2 to 4 s in random order. A **short cycle** ends
after 60 to 70 s, and has no audit. Times are in ms. Only figures of one column or one table compare.

One machine's host took 7 to 20 cores for most of its runs. Its sweep showed nothing, and its two affected cycles fell up to 61 s behind; in one of them
205,218 requests failed, probably by their timeout. The first sweep of another had 2 to 4 stolen cores, and showed nothing either.

## The pacer

| Sweep of e5a4aac | p99.9 of all requests | Disk requests/s |
|---|--:|--:|
| Gain 8, as before | 49.4 | 38,000 |
| Gain 12 | 42.5 | 39,000 |
| Gain 24, with a cap of 32 | 39.2 | 40,000 |
| Fixed at 10; at 16 | 41.2; 48.4 | 40,000; 29,000 |

So the lower gain had cost 7 ms, but not by loading the disk, as we had guessed. The mean interval is the same. We infer that the nodes
disagree: in the linear part of the rule, a node's interval depends strongly on its own best latency, and a write waits for the longest of 10.

- The gain now grows with the ratio of the mean to the best latency, so a congested disk is soon in the square-root part, and a lightly loaded one is not.
- The mean is geometric. One stall used to lengthen every interval for a second. This was not measured by itself.
- A pause of 500 ms resets the mean. With the preload's mean, the first window of a short cycle had 77 ms; the next three had 44 to 54.
- The cap is 15 ms, or three times the latency of a very slow disk. A plain cap of 32 ms gave 95 to 98 ms in a slow episode of the disk, against 112 to 115
  in another one, but would delay writes on a disk whose latency does not follow our load (`SlowSyncsLeadToFewerBatches`).

## Each change by itself

Each cell is the median over the turns. The turns of one variant range from about 40 to 100 ms, so **none of these differences is beyond the noise**.

| Variant | d9bb6a9: p99.9 of all | b932a82: write p99 | bdf9052: write p99 | Decision |
|---|--:|--:|--:|---|
| Base, with a gain of 4 | 43.5 | 54.2 | 59.3 | |
| A gain of 10 | | 49.7 | 48.2 | 8. It also had fewer disk requests and 0 to 0.5 fewer cores |
| A poll also at each disk completion, as before | 53.8 | 55.4 | 50.5 | No such poll. It loads the disk like the row above, which was 2 to 6 ms faster |
| The other nice value for the index threads: 0 in the first column, 10 in the second | 49.7 | 50.1 | | 10. A profile showed 35 runs of 7 ms per second by these threads |
| The journal's limit of 32 KiB | | 57.3 | | Removed. It saves 14% of the bytes, but makes more requests |
| 16 instead of 32 records end the interval | | 46.2 | | 16 stays |
| Polls are delayed at a lower CPU delay | 50.7 | 89.3 | | No |
| The gateway's relay delays by 1 ms; by nothing | | | 57.7; 68.1 | 2 ms stay |

Writing on the event loop saved about 1.6 cores in the noisy first sweep, but a slow disk would then stop the node's reads and heartbeats.
A heap in huge pages saved 0.4 cores in one short cycle, whose rack return had 86 instead of 47 ms.

## Maintenance steps

| Burst | Evidence | Change |
|---|---|---|
| A lease, a barrier or a release fences about 140 writes | A write that was fenced in its commit took four rounds | It repeats only the commit if no owner has changed or restarted |
| A stopping node uses 65 ms of CPU time, half of it for the index | Profile | It lowers its CPU share first |
| A returning rack opens 4,400 connections, and ran unpaced until a gateway had found it | Profile: all CPUs busy for 300 ms | A new peer costs a turn of the scheduler, which pauses from the registration on |
| All journals were half full in the same second | 570 to 630 instead of 350 MB/s in those seconds | The threshold is random |

They were measured only together, in one pair of short cycles of b932a82:

| Write p99 by window | Lease and stop | Frozen node | Return | Catch-up and next lease | Fenced writes above 50 ms |
|---|--:|--:|--:|--:|--:|
| Without them, and without the nice value | 60 | 49, 58, 51 | 69 | 58, 53 | 894 |
| With them | 51 | 45, 49, 45 | 50 | 79, 49 | 227 |
| And a catch-up of 9.1 instead of 13.0 s | 60 | 47, 59, 59 | 72 | 83, 50 | 510 |

The faster catch-up, with a pause gain of 60, is not kept. The best short cycle, of d9bb6a9, had 47, 39, 42, 38, 47, 44 and 41 ms.

On the same machine as that table, single short cycles had a worst window of 58 ms with 4 gateways at 25,000 requests/s, and of 68 ms without the cache at 20,000.

`small-put` on 12 nodes lost nothing. Three alternating runs of 2 s had these medians with 1, 16 and 256 connections: 2.9 to 3.1, 4.4 to 5.2 and 13.3 to 14.3 ms
at 5931e3a, and 2.8 to 3.1, 4.4 to 4.6 and 13.4 to 14.2 ms at aad71fd.

Not built: owners that accept a write across a lease and reply with their newer epoch. It would save the remaining round, but changes the fence.
A starting node still uses about 50 ms of CPU time at its full share to load its index and map, because it could not raise its share again.
For some seconds after the rack's stop, slow writes recur every 2 s. A profile showed no work with that period, so the cause is unknown.

## The disk's slow episodes

They occur with and without the journal's limit. Three short cycles on three machines had one from 17 to 20 s after the start of the load,
for about 30 s. The disk then completed 22,000 to 30,000 requests/s and about 430 MB/s, with no steal, and the write p99 was 95 to 315 ms.
That is about 30 s after the preload begins, which is the default age at which a Linux host writes dirty pages back. We cannot see the host, so this is a guess.
A fourth episode, with the journal's limit, had 370 MB/s and was no better. No interval meets 50 ms on such a disk.

Six full cycles on one further machine, three of them of release 0.1.0, all had a slow window from 60 to 70 s, with 74 to 836 ms. That is shortly after the
second lease, and after the end of most short cycles. The probe's sync was slow too, but the disk wrote no more bytes. An earlier cycle of 80 s on another
machine had no such window. We have not examined it, and it may be ours.
