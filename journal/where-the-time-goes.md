# Where the time of the main job goes

The job is `./dev bench maintenance-cycle --nodes-per-rack 20 --rate 35000`: 240 + 20 nodes, one gateway, and one disk that all share. Its duration is fixed at 90 s, so
the time that counts is that of a request, and of the rack's catch-up.

**Method.** Running and runnable times are the threads' `schedstat` counters, read once per window. The disk's figures are the block device's counters and a trace of its requests.
Shares of CPU time are from `perf record -a -g` at 199 Hz. "Machine I" is a 32-core virtual machine (Intel Xeon, one virtio queue, ext4 without a journal) that ran nothing else.

## Before the changes: 636764a5, machine I, one run (seed 301)

| | Limit | Typical | Slowest 1%: best window; worst window |
|---|---|---|---|
| A write | 2 ms alone; 21 ms at this disk's request rate | 30 ms | 92; 148 ms |
| A read | 0.3 ms, one round trip to the monitors | 5 ms | 43; 85 ms |
| The rack's catch-up | 3 s | | All 20 nodes after 6.6 s |
| The rebalance | 100% of the plan | 70% | |

The limits are calculated. A write is two rounds of a sync, measured at 0.7 ms, and a round trip, taken as 0.3 ms. But we have not seen this disk complete more than about 50,000 writes per second, a commit cost it two, and a node commits every 12 ms.
The tenth of 12 owners then commits after 10/13 of that interval: 2 x (9.2 + 1) ms. The catch-up stores 564 MB, and the disk has about 190 MB/s to spare.

| Cores, of 32 | Running: quiet window; the return | Waiting for a CPU: quiet; the return |
|---|---|---|
| The nodes' event loops, on 22 CPUs | 7.9; 11.5 | 18; 52 |
| Their disk and index threads | 1.6; 2.2 | 3.6; 9.2 |
| The gateway, on 9 CPUs | 4.4; 4.6 | 0.0; 0.2 |
| The load generator and the monitors, on the nodes' CPUs | 3.2; 3.1 | 1.9; 4.1 |

A node's loop computes 3% of the time, waits for a CPU 7%, and sleeps until its next poll or the end of its commit for the rest. Of the nodes' CPU time, 25% are writes and syncs, 7% sockets and 7% copies of the map.
The disk takes 500 MB/s in 58,000 requests/s: 20,000 data writes and 19,000 inode writes, and the flushes behind them.

**So a typical write waits, for the owners' polls, and the slowest 1% are bursts in which all nodes do the same thing at once:**

| Burst | How often | Effect | Evidence |
|---|---|---|---|
| Each node copies the whole map | With each epoch, twice a second during a rebalance | The nodes' CPUs are saturated for 40 to 60 ms | The profile, in steps of 20 ms |
| Each node syncs the 2 MB that its journal covers | Every 2 to 4 s | 2.5 GB/s for 200 ms, behind which commits queue | The block trace |
| The rack returns | Once | All 22 CPUs are saturated for 6 s: 270 us for each of 200,000 pieces | The profile |

Reads do not wait for commits on the event loop: in windows of a steady load whose writes had a p99 of 113 and 118 ms, that of the reads was 36 and 37, against 34 to 35 beside them.
They reach the writes' latency once a stall exceeds about 200 ms, because 5,000 writes/s then occupy all 1,024 connections of the generator.

## After the changes: 8ab67993 beside release 0.3.0, three alternating pairs (seeds 511 to 513)

On another idle 32-core machine. The changes are [map updates in place](map-copies.md), [the gateway's polls](aligned-sends.md#each-rule-alone), [the journal's writes](mapped-journal.md),
[the pause after a slow commit](writeback-throttling.md), [the rebalance's floor](latency-feedback.md) and [a cheaper catch-up](catch-up-from-copies.md).

| | Limit or goal | 4c48f4f | 8ab67993 |
|---|---|---|---|
| A typical write; a typical read, ms | 21; 0.3 | 30 to 41; 5 to 7 | 29 to 56; 3 to 7 |
| Slowest 1% of the writes in the best window, ms | | 47; 45; 54 | 38; 41; 60 |
| **In the worst window** | 50 | **152; 92; 111** | **152; 124; 496** |
| Slowest 1% of the reads in the worst window | 50 | 84; 33; 49 | 69; 44; 389 |
| The catch-up of half of the rack, s | | | 6.6; 5.9; 6.5 |
| Of 90%, and of all of it | 3, or 4 as the goal | 16.0; 14.4; 15.1 | 7.3; 5.9; 6.5 |
| Plan moved | 90% | 81%; 99%; 91% | 100%; 99%; 99% |
| Busy cores: the second window; the return | | 22 to 24; 24 to 25 | 20 to 21; 24 to 25 |
| Disk in the second window: requests/s; bytes per byte of pieces | 1.8 bytes | 40,000 to 43,000; 2.2 | 40,000 to 42,000; 2.3 to 2.4, and up to 2.6 in other quiet windows |
| Stolen cores, at most | | 0.1; 0.3; 1.9 | 0.3; 0.4; 3.8 |

The typical requests are those of the eighth window. The catch-up has no long tail: its nodes end within 0.7 s of each other. We took no thread counters in these runs. The last ones, on machine I before the
cheaper catch-up and with some other load, had the nodes' loops running 7.4 cores and waiting 9.8 in a quiet window, and 11.3 and 48 in the return.

**Every run counts, and the score is still no better than that of 0.3.0,** whose catch-up takes over twice as long, and which has an unsafe shortcut in its syncs. 092b771b had 385 to 827 ms in six earlier runs on such machines, and none counted.

| At 14a0ae55, without a comparison beside them | Worst window, ms | The return's window | Catch-up: half, 90%, all, s | Requests/s served |
|---|---|---|---|---|
| Four gateways at 35,000/s, seed 521 | 9,699 | 6,947 | 11.5; 12.9; 14.4 | 31,613 |
| Seed 522 | 918 | 614 | 7.8; 8.4; 9.8 | 34,977 |
| Seed 523 | 1,737 | 1,196 | 9.0; 9.6; 10.3 | 34,983 |
| One gateway at 16,000/s | 174 | 88 | 3.3 | 15,995 |
| At 12,000/s | 233 | 64 | 2.8 | 11,996 |
| **At 8,000/s** | **41** | 32 | 2.1 | 8,000 |

All six count. Four gateways keep 25 cores busy in a quiet window, and fall behind in the return. Seed 521 fell behind in a slow episode of the disk, and then stayed at 27 to 28 cores without recovering, although the disk had.
At the lower rates the disk gets as many requests as at 35,000/s, up to 58,000/s, presumably because the nodes commit more often. So a lower rate leaves it no slack for an episode.

| 12 nodes, requests/s, in the same pairs | 4c48f4f | 8ab67993 |
|---|---|---|
| Small GET | 84,254; 74,552; 72,544 | 112,212; 104,873; 104,220 |
| Small PUT | 21,646; 19,546; 15,822 | 19,693; 18,766; 18,509 |
| Large GET | 781; 715; 678 | 760; 760; 723 |
| Large PUT | 100; 77; 75 | 86; 82; 80 |
| One client's small GET | 1,856; 1,820; 1,705 | 1,758; 1,649; 1,528 |
| One client's small PUT | 417; 429; 368 | 386; 367; 312 |

One client is slower in every pair, by 5 to 10% for GET and 7 to 15% for PUT. We did not look for the cause, and did not run 092b771b beside these.

### What stands in the way of 50 ms

| Obstacle | Measurement | Left to try |
|---|---|---|
| The catch-up takes all idle CPU time of the nodes, so each poll waits for its CPU | The return was the worst window of all three runs, or began it. In a trace of the scheduler before the cheaper catch-up, which itself slowed that run, a serving node's loop waited 2.3 ms at the 90th percentile of its wake-ups and 5.8 at the 99th, and was preempted more often than woken. A write needs the slowest of 10 such nodes, twice | Less work in the returning nodes, which has hardly changed. Or pauses that follow the CPU delay further: doubling their limits gave 8.6 and 8.8 s instead of about 7, and the disk's episodes hid its effect on the p99 |
| The device has slow episodes | [A write then takes 2 to 5 ms](writeback-throttling.md#in-whole-cycles) at half of the usual request rate. They hit 10 of 12 shortened cycles, mostly after the preload | Fewer bytes. [Each way to write them once](mapped-journal.md#options) needed more requests, and did worse in those episodes |
| A quiet window has only 10 ms to spare | 38 to 44 ms at best, of which 24 are two polls | A shorter grid, which costs CPU time that the return lacks |

## On separate machines

**The question,** which one machine cannot answer: does the rebalance move its plan there, and does one slow machine still set the tail?

One run after the changes, on 65 virtual machines: 52 of 4 cores with 5 nodes each, and 12 gateways of 8 cores, each with its own generator and bucket. The network is a tunnel
on the same cores, with a least round trip of 3 ms. The earlier column is one run of 092b771b in the same layout, **on other hosts, so the latencies do not rank the two.**

| | 092b771b | Now |
|---|---|---|
| Plan moved | 20% | **99%** |
| The rack's catch-up: half, 90% and all of its nodes, s | 6.9; 20.2; 21.9 | 5.0; 6.3; 6.3 |
| Median read and write, by window, ms | 24 to 61; 83 to 168 | 12 to 18; 50 to 91 |
| Worst window's p99 of writes: the median gateway; the worst, ms | | 248 and 348; 6,160 |
| Requests with 503; wrong, stale or rebuilt | 11,238; none | 3,877; none |
| A storage machine's cores: busy, of those the nodes, waiting for the disk, stolen (median) | 1.5; 0.7; not taken; 0.7 | 1.5; 0.7; 0.3; 0.6 |
| A gateway's cores: busy, of those the daemon, stolen (median; most stolen) | 2.9; 1.5; 2.5; 4.9 | 2.9; 1.3; 1.1; 4.2 |

**The plan moves, and one slow machine still sets the tail.** All errors and the worst p99 are those of the gateway whose host stole 4.2 of its 8 cores. The run does not count for that reason.
A gateway's latency follows its steal: the median request took 12 to 20 ms up to 1.6 stolen cores, 88 ms at 3.3, and 229 ms at 4.2. Each generator had only its own gateway, and no load balancer could avoid that one.
The machines mostly waited. The limit of a write there is three round trips and two syncs, about 13 ms.
