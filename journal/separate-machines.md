# Faults and speed on separate machines

## Setup of the first run

240 nodes in 12 racks on 25 virtual machines: 10 nodes per 4-core machine, and one node alone on a 1-core
machine. 5 monitors shared the machines of 5 racks. The gateway and the clients had an 8-core machine. The
network was tunnelled, with round trips of 3 ms or more, and every internal connection used TLS. A power loss
killed the processes without closing their connections, and dropped the unsynced writes. The cluster held
2 million small objects.

## A cold start did not converge

After a restart of all machines, nodes were still being marked down and up 100 s later, and one machine's
nodes never caught up. The first guess was the isolation detector, which had marked over 20 healthy nodes
down. Stack samples showed the cause instead: every busy node was in elliptic-curve arithmetic.

The machines' OpenSSL configuration preferred P-384: 659 key agreements per second, against 17,249 for
X25519. A start needs about 480 handshakes per node. They outlasted their timeout and were repeated, so the
work never shrank. Loopback connections have no TLS and the simulator has no CPU cost, so neither could show it.

The daemons now choose X25519 themselves. The same restart then reached 12 pieces everywhere in 8 s (one run).
The feedback loop itself remains: handshakes have no admission limit, and a timeout discards their work. A much
larger cluster or much slower machines could meet it again.

## Power loss and a partition

One run at commit 6eb9061, measured. For 105 s, `s3load` sent 500 requests/s of the demo workload, and the
fault suite's recorder ran 12 clients through that gateway and through one in the leader's rack.

| Time | Fault | Failed requests |
|---|---|---|
| 4 to 24 s | The leader's rack is cut off | Only through the gateway inside the rack |
| 40 to 46 s | Power loss of one node | None |
| 54 to 64 s | Power loss of a rack with a monitor | None |
| 75 to 80 s | Power loss of every node and monitor | 503 until about 3 s after the processes were started, and waits of up to 8.2 s. One client timed out on the gateway that had lost power |

The cluster reopened without an operator. `s3load` saw no wrong or stale response in 52,500 requests, and read
all 15,646 keys back. The recorder's 38,158 operations, with 11,723 acknowledged writes, were linearizable.
Nothing was rebuilt, and the audit of 24.2 million records passed.

## Setup of the later runs

Everything below is measured, with default settings unless noted, and TLS between the daemons. There were up
to 96 virtual machines with 4 AMD EPYC vCPUs, 16 GiB and a virtual ext4 disk (a sync took 0.3 to 0.7 ms), and
a small one for the operator's commands. Each gateway machine ran one gateway, which has one thread on 4
cores, and its own `s3load`, over loopback and on its own bucket.

- The network was a user-space tunnel on the same cores. The idle round trip was 2 ms or more.
- The hosts were shared. In most runs a few machines lost 1 to 2 of their 4 cores to steal time, and which
  machines did so changed within minutes.
- A commit with a `+` includes the change of [the log queue](#a-lagging-node-never-recovered).

## The maintenance cycle

240 + 20 nodes, 5 per machine, so a rack had 4 machines. The 5 monitors shared those of 5 racks. The schedule
is that of `./dev bench maintenance-cycle`, by the clock, except that the rack stops 2 s after the lease request.

The 200,000 objects and the rate of `documents` were divided equally among the generators, each with its own
Zipf distribution and 128 connections (32 in run 1). So the hottest key is less hot than in one bucket, and a
gateway caches only its own share, which gives more hits than a load balancer would. Caches started empty.

`s3load` reported only percentiles, which cannot be merged. "Worst" is the highest p99 of any generator in any 10 s
window, an upper bound on the p99 of all requests. "Median" is the median generator in its worst window, and is
no bound. Runs 3 to 5 chose the gateway machines with the least steal time beforehand, and runs 6 to 9 all
machines. Latencies are in ms, reads before writes.

| Run | Commit | Requests/s | Gateways | Median p99 | Worst p99 | Longest wait | Plan moved | Leases, s | Refusal, ms | 12 pieces, s | Most steal of a gateway, cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 466ab90+ | 15,000 | 25 | 27, 74 | 397, 573 | 692 | 23% | 0.90, 0.58 | 39 | 3.1 | 2.1 |
| 7, leader's rack | 293be42+ | 15,000 | 20 | 25, 39 | 49, 103 | 124 | 100% | 0.57, 0.63 | 79 | 3.9 | 0.3 |
| 8 | 293be42+ | 15,000 | 20 | 25, 39 | 158, 250 | 287 | 35% | 1.11, 0.61 | 64 | 3.9 | 1.4 |
| 9 | 293be42+ | 15,000 | 20 | 25, 34 | 67, 108 | 148 | 99% | 0.61, 0.61 | 74 | 3.3 | 0.5 |
| 2 | 5e33651 | 20,000 | 32 | 28, 42 | 455, 614 | 767 | 24% | 0.61, 0.57 | 64 | 4.8 | 1.9 |
| 1 | 1ed7c21 | 35,000 | 32 | 41, 84 | 2,196, 2,228 | 2,231 | 100% | 0.61, 1.12 | 48 | 9.2 | 0.9 |
| 3, leader's rack | 5e33651 | 35,000 | 32 | 42, 63 | 125, 201 | 286 | 99% | 0.65, 0.59 | 58 | 8.1 | 0.5 |
| 6 | 293be42+ | 35,000 | 35 | 42, 73 | 125, 190 | 238 | 100% | 0.59, 0.86 | 78 | 7.4 | 1.0 |
| 5 | 466ab90+ | 70,000 | 40 | 97, 168 | 2,982, 3,047 | 3,134 | 20% | 1.42, 1.43 | 65 | 17.2 | 1.2 |

Every run delivered its rate with no error and no wrong or stale response, rebuilt nothing, read every key back
and passed the audit. Runs 2, 4, 5 and 8 do not count, because they moved too little.

**No run shows that the goal of 50 ms holds, and 35,000 requests/s misses it.** At 15,000 the median generator
met it in three runs of four. In run 7, 2 of the 180 pairs of a generator and a window missed it, and 14 in run 9.

- The tail follows steal time. In run 2, the 16 gateways that lost at most 0.21 cores kept every p99 within
  48 ms, and the three that lost over 1.7 cores had 324 to 614 ms.
- At 35,000, the machines were half idle: 2.1 busy cores of 4 for storage and 2.0 for a gateway, of which the
  tunnel's process took 0.45 and the daemons 0.9 and 0.7. But TCP's smoothed round trip between gateways and nodes
  was 5.6 ms at the median and 20 ms at p99, and a write needs several in sequence. The median write took 21 to
  32 ms. At 70,000 the round trip was 12 ms and 55 ms, and a gateway's one thread was 83% busy.
- The worst window of the median generator is usually that of the rack's return.
- **One starved gateway slows the whole rebalance.** In runs 2, 4 and 8 the others were fast, but it had 3 to 5%
  of the requests. The rate of moves ended near 10% of the throttle, or 30% in run 8, which fits
  [the latency feedback](latency-feedback.md): it sees a p99 above its target, which a slower rebalance cannot
  lower. The leader has since learned to [compare the gateways](latency-feedback.md#one-slow-gateway).

## The cycle after the scheduling changes

Commit b538e1e adds [short time slices](thread-scheduling.md), caching of small writes, spread bursts, a paced
catch-up and the comparison of gateways. Three runs were planned, but the machine time allowed only one.
By mistake, the binary also had an uncommitted diagnostic in `QuorumWrite`, which formats timings for a log file.
Its symbols and their sizes otherwise match a clean build. The diagnostic's cost was not measured.

The first attempt never started its load. Four storage machines had Linux 6.18 and ext4 without a journal, which
[a node refuses](platform-assumptions.md), and the script waited for its timeouts instead of ending. In the run,
those four used a second file system, which has a journal. The other 48 had Linux 7.3.

**The cluster was smaller, so this run does not measure the changes.** It had 236 vCPUs against 348 in run 6:
52 storage machines with 3, and 20 gateway machines with 4 and 224 connections each. No machine was chosen by its
steal time. The load was 35,000 requests/s with seed 2103, and the leader's rack was taken.

`s3load` now reports each window's histograms, so "all" is the p99 of all requests. The generators started within
1 ms by their own clocks. Latencies are in ms.

| Window, from s | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|---|
| Reads, all | 108 | 94 | 101 | 127 | 115 | 252 | 139 | 148 | 103 |
| Reads, median generator | 67 | 52 | 53 | 53 | 52 | 57 | 48 | 47 | 45 |
| Reads, worst generator | 150 | 143 | 158 | 219 | 193 | 422 | 215 | 221 | 176 |
| Writes, all | 225 | 162 | 174 | 215 | 193 | 320 | 217 | 231 | 178 |
| Writes, median generator | 205 | 88 | 92 | 93 | 99 | 94 | 74 | 75 | 72 |
| Writes, worst generator | 299 | 209 | 250 | 311 | 274 | 582 | 315 | 311 | 248 |

None of the 3,150,000 requests failed or was wrong or stale, and the longest wait was 735 ms. 99% of the plan
moved, nothing was rebuilt, all 537,069 keys were read back and the audit passed. The refusal took 63 ms.

- **Every window missed 50 ms,** and the median generator understates the p99 of all requests by a factor of up to
  4.4. The medians of the earlier runs should be read with that in mind.
- The tail again follows steal time. The worst gateway lost 1.0 cores. The 14 that lost less than 0.2 had a common
  p99 of 48 to 61 ms for reads, and of 82 to 97 ms for writes after the first window.
- A gateway had the default of one event loop, as in all earlier runs. In runs 3 and 6 it used 0.67 cores and at
  most 0.75, so it was not saturated. Here it had 1,750 requests/s instead of about 1,000, and used 0.82 cores. The three
  that used over 0.9 had a median latency of 41 to 60 ms, so they were at their limit. Neither `--threads 2` nor
  `--cpus` was tried. A gateway machine had 2.4 busy cores of 4, and a storage machine 1.8 of 3.
- TCP's smoothed round trip was 7.9 ms at the median and 45 ms at p99, against 5.6 and 20 in run 6.
- **The first lease stalled every generator.** 1 to 2 s after the request, and before the rack stopped, each had a
  wait of 360 to 550 ms. The cause was not found. The lease was still pending after 2 s, when the script stopped the
  rack and the leader. The next leader granted it 3.5 s after the request. The second lease took 1.1 s.
- The rack had 12 pieces after 12.7 s, against 7.4 to 9.2 s. The pacing and the delayed syncs lengthen it by design,
  and the machines had fewer cores. Its return raised the median generator's write p99 by 7%, against 53% in run 6.
- The rebalance kept its rate although one gateway was starved, unlike in runs 2, 4 and 8.

## Scaling

One node per machine, and 2 gateway machines per 3 storage machines, with the cache off. `small-get` and
`small-put` ran alternately on one cluster per size, three times for 10 s, with 256 connections per gateway and
no error. The ratio compares medians with linear growth from 12 machines.

| Machines | Reads/s, 466ab90+ | Ratio | Writes/s, 466ab90+ | Ratio | Writes/s, 1ed7c21 |
|---|---|---|---|---|---|
| 12 | 67,901; 62,774; 62,246 | | 20,501; 18,454; 16,639 | | 16,991 |
| 24 | 132,595; 127,156; 125,450 | 1.01 | 33,028; 25,073; 23,289 | 0.68 | 20,292; 21,977; 22,756 |
| 48 | 229,668; 224,118; 217,383 | 0.89 | 59,293; 48,868; 48,957 | 0.66 | 41,754; 31,195; 32,546 |

At 1ed7c21, reads were 71,649; 131,570 to 149,742; and 229,744 to 246,865. Its later runs on 12 machines are
left out, because another cluster was started on them by mistake.

Reads are bound by the gateways' threads. **Writes miss the goal of 0.8.** With 12 nodes every write goes to the
same nodes, and messages share packets: a storage machine handled 9,000 TCP segments/s, against 42,000 and
58,000. Its CPU time per write, summed over the machines, was 1.1, 2.0 and 2.2 ms. From 24 to 48 machines the
ratio is 0.98.

### A lagging node never recovered

At 1ed7c21, writes on 24 and 48 machines had a p99 of 2 to 6 s, and nodes were marked down for a stalled disk.
The first guess was the disk, but a loop of writes and syncs on the same machines never waited over 12 ms.
A stalled node wrote a few times per second, while it spent its time in page faults for new requests. The first
touch of a page costs about 16 us on these machines.

Writers wait for 10 owners, so nothing slows them for the other two. At most one batch of 512 records completed
per iteration of the event loop, while an iteration can receive thousands. The queue's only bound, 64 MiB of
encoded bytes, admits about 100,000 small records, each with its suspended request.

A batch now takes up to 4,096 records, and the queue at most 16,384 of clients. The two were not measured apart,
and the commits differ in other ways too. No node was marked down for a stalled disk afterwards, and the longest
wait on 48 machines fell from 8.0 s to 2.1 s. The worst p99 is still 0.5 to 1.3 s at 24 and 48 machines, against
0.2 s at 12, so nodes still lag.

## Disks with the rates of a hard disk

One run at 1ed7c21: 12 machines with one node each, and each disk capped to 150 MiB/s and 150 operations/s.
The counters show that reads and writes each got 150, and the cap adds no seek time, so **a real disk would do
worse.** Each step sent `documents` for 12 s, with 1,000 objects per gateway and a timeout of 5 s.

| Reads served by | Requests/s | Worst p99 of reads, writes, ms | Timeouts | Reads/s, writes/s per disk |
|---|---|---|---|---|
| Caches; 12 gateways | 500 | 26, 109 | 0 | 0, 150 |
| | 2,000 | 38, 109 | 0 | 1, 150 |
| | 4,000 | 36, 128 | 0 | 42, 150 |
| | 8,000 | 5,000 | 36% | 126, 63 |
| | 12,000 | 5,000 | 39% | 117, 78 |
| | 16,000 | 4,784, 5,000 | 2% | 58, 108 |
| Disks: one gateway without a cache, uniform keys, page cache evicted every second | 25 | 174, 19 | 0 | 14, 23 |
| | 50 | 22, 40 | 0 | 25, 43 |
| | 100 | 16, 52 | 0 | 48, 74 |
| | 150 | 100, 25 | 0 | 68, 103 |
| | 200 | 21, 56 | 0 | 90, 128 |
| | 300 | 5,000, 4,539 | 35% | 145, 102 |

Twelve such disks hold 4,000 requests/s from caches, of which 570 are writes, at a write p99 above the goal.
From 8,000 on, reads reached the disks; why the preloaded data had left the page cache was not found. When every
read needs the disks, they hold 200 requests/s, or 17 per disk. Extrapolated, 240 hold 4,000.

Overload is not graceful. The queues outlast 5 s, and nodes are marked down for a stalled disk: 6 of the 12 at
the end of the last step. No response was wrong.

## Power loss with the write journal

48 nodes, a rack of 4 per machine, on ext4 with a journal. The load was 3,000 requests/s of `documents` through
gateways without a cache, and the recorder's 12 clients. In each run, a rack with a monitor lost power, and then
every node and monitor three times. The last loss came 3 to 5 s after a restart.

| Commit | Requests | 503s | Longest wait | Keys read back | Recorded operations, acknowledged writes | Audited records |
|---|---|---|---|---|---|---|
| 1ed7c21 | 300,000 | 4,250 | 7.1 s | 46,948 | 32,282; 9,170 | 572,052 |
| 466ab90+ | 225,000 | 4,181 | 4.9 s | 40,124 | 27,600; 6,808 | 491,028 |

No acknowledged write was lost, both histories were linearizable, nothing was rebuilt and the audits passed.
The rack's loss failed no request. The cluster reopened without an operator, and the 503s ended within about 2 s
of the start of the processes.

This power loss drops unsynced buffered writes, but keeps direct ones. So it tests the restoration of segments
from the write journal, but not the flush after a journal write, nor the flush through the top directory.

## Release 0.2.0

These runs used `./dev bench separate-machines`, on the same kind of machines. The builds named 51d11ac and eb02c5f are those commits plus
the index prefetch and the [rate-based pacer](network-shares.md) of background fetches. 5931e3a and 0.1.0 have no such limit. Only the last two
[rebuild runs](network-shares.md#options) had the fetch window of commit 8dd9139. The product has neither the pacer nor the window.

### Cold caches on slow disks

12 machines held 3 million objects of 1 to 4 KiB, on disks capped at 150 reads and 150 writes per second. A sync costs
8 to 10 of those. At 5931e3a no node was marked down and every lease was granted. But the first writes after a start read the
index's filters in parts of 16 KiB, and the newest file block by block: half of about 860 index reads in 10 s. A thread now reads both
sequentially at the start. Alternating runs, with 250 new writes/s and a lease in their first second:

| | Write p99 of the first 10 s, ms | Lease, s |
|---|---|---|
| 5931e3a | 1,655; 1,606; 1,688 | 3.4, 3.3, 3.8 |
| With the prefetch and the rate-based pacer | 145, 133, 152 | 1.0, 1.0, 1.0 |

By mistake, some earlier runs overwrote keys, beside 10 reads/s. Each overwrite reads index rows, so that overloaded the disks:
half of the requests got `SlowDown` without the prefetch, and with it a quarter in one run of three.

### Writes on 12, 24 and 48 machines

Both builds had the rate-based pacer, and both miss the goal of 0.8.

| Gateways per 12 machines; commit | 12 | 24 | 48 | Of linear |
|---|---|---|---|---|
| 4 of 8 vCPUs, one run of 20 s; 51d11ac | 19,118 | | 60,083 | 0.79 |
| 8 of 4 vCPUs with 2 threads, three runs of 10 s; eb02c5f | 26,720; 21,801; 19,081 | 36,835; 36,504; 35,008 | 51,833; 58,829; 58,028 | 0.67 |

In the first row, the sampled node's event loop was saturated, with no function above 2% of its machine. On 48 machines a write's
messages rarely share a packet, and the tunnel and the kernel take about one core beside each node, against 0.3 on 12. In the second row,
the worst of the 80 machines lost 1.6 of its 4 cores to steal time, and flow control holds writers to a slow node's pace. That
is the probable cause of the difference. No change of the product was tried.

### 420 nodes and one bucket

420 + 35 nodes had 91 machines of 4 vCPUs. Every generator read all keys of one bucket. Single runs at 70,000 requests/s; the
builds of 0.2.0 had the [rate-based pacer](network-shares.md). No run counts, and 0.2.0 was slower than 0.1.0.

| Build | Gateways | Read p99 by window, ms | Write p99, ms | Median round trip, ms | 12 pieces, s | Plan moved |
|---|---|---|---|---|---|---|
| 51d11ac | 28 of 8 vCPUs | 2,300 to 25,000 | The same | 42 to 49 | 34 | 22% |
| 0.1.0 | 70 of 4 vCPUs | 123 to 154 | 178 to 270 | 13 to 15 | 16 | 31% |
| eb02c5f | 70 of 4 vCPUs | 152 to 186 | 246 to 295 | 17 to 19 | 35 | 20% |

No request failed in any of them; the audit was not run. With 28 gateways, the tunnels of their machines were the probable limit, and three healthy
nodes were briefly marked down. With 70, a gateway sent 15 packets to nodes per request and used 0.87 of its one thread; over half of
that was in the kernel. A write's median rose from about 70 to 110 ms. By reading, its announcement adds a round trip, and a cache hit that the monitors do not
confirm within 25 ms then asks 6 owners where 0.1.0 asked 3. Neither was isolated, nor was the cause of the slower catch-up.
