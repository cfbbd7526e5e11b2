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
