# Earlier performance figures

[Performance](../docs/performance.md) has the present figures and their method. This file keeps those that they replaced, and
the detail of the runs. The first two sections are as they were written for release 0.1.0, with its goals. "Host wait" is how
long the vCPUs, summed, waited for the host's other tenants during a run.

## The maintenance cycle in 0.1.0

A cell lists each run, and times are in ms unless marked.

| Requests/s | Commit | Worst window p99 | Windows within 50 ms, of 9 | Longest wait | Plan moved, % | Back to 12 pieces, s |
|---|---|---|---|---|---|---|
| 17,500 | 7441148 | 141, 53, **47** | 6, 8, 9 | 176, 140, 1,999 | 91, 99, 99 | 8.3, 8.5, 7.7 |
| 20,000 | be3ef61 | 52, 60, **48** | 7, 8, 9 | 106, 157, 160 | 99, 99, 99 | 7.8, 7.8, 7.9 |
| 20,000 | 955d21d | 135, 176, 56 | 7, 7, 7 | 255, 238, 108 | 99, 91, 99 | 8.3, 8.2, 7.9 |
| 25,000 | 7441148 | 60, 76, 94 | 6, 7, 5 | 253, 192, 150 | 100, 99, 99 | 7.6, 7.6, 8.3 |
| 35,000 | 7441148 | 422, 114, 125 | 0, 4, 4 | 874, 358, 257 | 46, 91, 99 | 12.0, 8.7, 7.8 |
| 35,000, `--kill` of the leader's rack | 7441148 | 121, 90, 106 | 4, 6, 5 | 458, 302, 597 | 91, 99, 91 | 8.8, 8.3, 8.5 |
| 35,000, the last with that `--kill` | 955d21d | 152, 836, 126 | 3, 0, 2 | 429, 898, 256 | 91, 52, 100 | 9.9, 11.1, 9.0 |
| 15,000, `--no-gateway-cache` | 9270f1e | 91 | 4 | 176 | 99 | 8.0 |
| 500 | 5c24af6, the `baseline` | 133, 88, 44 | | 209, 203, 70 | 99 | 1.0, 1.0, 0.7 |

The host wait was 81 and 103 s in the runs with 135 and 836 ms, at most 53 s in the others, and 147 to 287 s for the `baseline`. A host that took 11 to 44% of the CPU time gave a p99 of
942 ms at 15,000 requests/s. In all these runs no request failed, nothing was rebuilt and the audit passed. Leases were granted within
1.7 s (goal: 2 s) and refused within 100 ms, except once in 112 ms (goal: 100 ms). A run that moved less than 90% does not count: the rebalance slows down
by itself above a p99 of 100 ms.

**The goal of 50 ms at 35,000 requests/s is missed.** The highest rate that held it is 20,000/s, in one of six runs. Writes set each score.
The limit is the one disk, which completes about 25,000 commits/s for all nodes, and a write needs two in a row. During the catch-up,
decoding also takes the CPUs that remain. [The journal](maintenance-bursts.md) has the measurements, and the designs that were rejected.

**The goal of 250 ms for the longest wait at 35,000/s is missed at the rack's return.** The stop or death of the rack and the leader
cost at most 159 ms, and the frozen or killed node at most 154 ms, except in the two runs that do not count. The probable cause of the
1,999 ms, [a source that froze during a sync](maintenance-bursts.md#a-source-that-freezes-during-a-sync), is fixed in 955d21d.

![Latency through the cycle at 17,500 requests/s](../docs/images/cycle.png)

The plot is of the second run at 17,500 requests/s.

## Against MinIO and Ceph in 0.1.0

12 nodes, closed loop, 5 s per run; the ranges are of three runs.

```sh
./dev bench throughput --workload small-get --duration 5 --seed 811 --max-write-bytes 8000000000
```

The peers are MinIO RELEASE.2025-01-20 and Ceph 16.2.15, both 8+4 on 12 nodes. The table has the best figure
that either has reached on this kind of machine. Run once beside these runs, they were slower, except for
MinIO's large-put, so the ratios are the less favourable ones.

| Workload | Dodeca | Without the cache | `baseline` | Best peer | Ratio of the median | Goal |
|---|---|---|---|---|---|---|
| small-get, /s | 123,000-140,000 | 79,000-86,000 | 51,000-54,000 | 7,145 | 19.0; 11.8 uncached | 15 |
| small-put, /s | 20,000-21,400 | | 11,900-12,200 | 1,968 | 10.9 | 15, **missed** |
| archive-mix, /s | 35,300-38,400 | | 16,800-21,900 | 3,703 | 10.3; 9.5 in the worst run | 10 |
| medium-get, GB/s | 24.3-25.0 | 11.1-12.3 | 6.5-6.9 | 3.5 | 7.0; 3.3 uncached | 3 |
| large-get, GB/s | 39.1-40.0 | 12.7-13.9 | 5.6-6.2 | 12.9 | 3.0; 1.0 uncached | 2 |
| medium-put, GB/s | 1.18-1.39 | | 1.20-1.26 | 0.84 | 1.6; 60-62% of the disk | 2 or 85%, **missed** |
| large-put, GB/s | 1.52-1.74 | | 1.48-1.60 | 1.32 | 1.2; 74-78% of the disk | 2 or 85%, **missed** |

Commit 7441148 and the `baseline` ran alternately; the peers ran on other hosts. small-get and large-get meet their goals only with the
cache. small-put is bound by each node's event loop, and archive-mix by the disk
([measurements](group-commit.md#where-a-small-writes-time-goes)).

The disk's limit, 2.9 to 3.3 GB/s beside these runs, is that of `fio --rw=write --bs=1M --numjobs=12 --fdatasync=1`, against 1.5 times the
objects' bytes. On hosts where it was 1.9 to 2.1 GB/s, the two uploads reached 78-86% and 94-114% of it; what bounds them on this faster one
was not measured. Uncached large reads cross loopback TCP twice, which bounds them near 18 GB/s. The keys of these
workloads are uniform, except in archive-mix.

## From 0.1.0 to 0.2.0, window by window

The write p99 in ms of each 10 s window at 35,000 requests/s, in the order of the runs. The catch-up is in the windows at 40 and 50 s.

| Commit | Seed | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | Worst read p99 | Whole command, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| e51a7f6 | 31 | 174 | 270 | 104 | 106 | 274 | 500 | 238 | 193 | 90 | 438 | 162 |
| 40c4697 | 31 | 72 | 63 | 70 | 66 | 122 | 92 | 60 | 47 | 42 | 58 | 200 |
| e51a7f6 | 32 | 45 | 82 | 145 | 123 | 475 | 209 | 41 | 68 | 49 | 365 | 141 |
| 40c4697 | 32 | 57 | 54 | 209 | 150 | 170 | 50 | 48 | 77 | 63 | 68 | 197 |
| e51a7f6 | 33 | 55 | 83 | 93 | 266 | 98 | 91 | 54 | 65 | 43 | 143 | 141 |
| 40c4697 | 33 | 58 | 49 | 42 | 52 | 74 | 70 | 50 | 55 | 52 | 29 | 199 |

The gain is in the peaks. The windows after the catch-up did not improve on a quiet host. With seed 32, the three slow windows
of 40c4697 are those in which the independent probe's sync took 17, 14 and 8 ms; it took 1.5 to 3.1 ms in all others. e51a7f6 has
no such probe, so its slow windows cannot be attributed.

The whole command takes about a minute longer than before. In the runs below, the rest of the rebalance and the audit, which reads
13.7 GiB, took 50 to 56 s together. That phase was not timed for e51a7f6.

## 20,000 requests/s at 4f13348

We expected this rate to keep 50 ms in three consecutive runs, and were wrong. A cell has the write p99 and the probe's mean sync, in ms.

| Seed | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|---|
| 34 | 68, 2.6 | 55, 3.2 | 381, 41 | 524, 64 | 75, 2.5 | 51, 2.7 | 39, 1.8 | 37, 2.0 | 40, 2.2 |
| 35 | 51, 2.1 | 39, 2.3 | 51, 2.0 | 38, 2.5 | 56, 2.2 | 141, 7.1 | 270, 9.6 | 110, 6.8 | 104, 5.2 |
| 36 | 52, 1.8 | 36, 1.7 | 34, 2.0 | 135, 3.0 | 103, 8.6 | 109, 7.3 | 32, 2.4 | 31, 2.1 | 32, 2.5 |

The slow disk comes at different steps of the cycle, and also without CPU steal. A quiet window makes 52,000 to 59,000 disk requests/s,
more than the 47,000 to 53,000 at 35,000 requests/s, so a lower rate gives the disk no slack. The first window, in which the rack stops,
exceeded 50 ms in all three runs with a fast disk.

## The maintenance cycle before the steadier commit interval

The two commits at 35,000 requests/s ran alternately. No request failed, nothing was rebuilt and each audit passed.

| Requests/s | Commit | Seed | Worst window p99, ms | Windows within 50 ms, of 9 | Longest wait, ms | Plan moved | Back to 12 pieces, s | Steal, s |
|---|---|---|--:|--:|--:|---|--:|--:|
| 35,000 | 40c4697 | 31 | 122 | 2 | 220 | 99% | 15.1 | 14 |
| 35,000 | 40c4697 | 32 | 209 | 2 | 278 | 63%, does not count | 12.5 | 3 |
| 35,000 | 40c4697 | 33 | 74 | 3 | 137 | 99% | 12.9 | 2 |
| 35,000 | 0.1.0 | 31 | 500 | 0 | 929 | 48%, does not count | 10.8 | 31 |
| 35,000 | 0.1.0 | 32 | 475 | 3 | 561 | 91% | 9.5 | 1 |
| 35,000 | 0.1.0 | 33 | 266 | 1 | 377 | 89%, does not count | 8.0 | 2 |
| 20,000 | 4f13348 | 34 | 524 | 3 | 696 | 68%, does not count | 8.7 | 146 |
| 20,000 | 4f13348 | 35 | 270 | 2 | 339 | 99% | 6.7 | 44 |
| 20,000 | 4f13348 | 36 | 135 | 5 | 228 | 80%, does not count | 7.0 | 7 |
