# What made writes slow during the maintenance cycle

## Problem

With the [gateway's threads](thread-scheduling.md) corrected, a good host served 35,000 requests/s through the
cycle, and most windows had a write p99 near 45 ms. The window of the rack's return had 68 ms even at 15,000/s, so
load alone did not explain it.

## The limit: one disk

A write has two durable rounds, and each waits for the next commit of 10 nodes. Shorter commit intervals do not
help, because all nodes share one virtual disk. At 25,000 requests/s, single runs of 6 s on a slow host:

| Interval | Commits/s | Mean commit, ms | Write p50, p99, ms |
|---|---|---|---|
| 6 ms | 27,100 | 7.0 | 45, 90 |
| Adaptive, up to 10 ms (3 runs) | 21,500-23,500 | 2.8-6.0 | 31-35, 48-77 |
| 13 ms | 17,900 | 2.7 | 36, 50 |
| None, but 6 ms between the gateway's messages | 25,900 | 8.3 | 48, 80 |

The disk saturated at 27,100 commits/s with 387 MB/s, and at 17,900 with 608 MB/s. Those two points give 23 us per
commit and 0.95 ms per MB. By that arithmetic, 35,000 requests/s (470 MB/s, since the journal doubles the bytes)
need an interval of 15 ms on that host for 85% utilization, and two such rounds leave nothing of 50 ms. The size of a
write does not matter: objects above 256 KiB had the same latency as small ones.

## One durable round: not built

It would halve both the commits and the wait. Each design that we considered breaks a promise:

| Design | Fault |
|---|---|
| Stage without a sync; the commit makes the piece and the record durable | After a power loss, a record can survive with fewer than 8 pieces. Dropping it needs proof that it was never acknowledged, and lost or old disks look the same. The error of P2 would become an older version. |
| Ask for tags, then send the piece with the record; readers skip a record that 5 owners lack | A gateway's crash then tears writes. With 4 nodes down, a reader can neither decode nor skip such a record, so a failed write hides the saved one. |
| Sync the stage, but not the commit; a recovery promotes staged writes | It would also promote refused writes, against P4, and may order two of them otherwise than readers have seen. |
| All nodes commit in phase | By arithmetic, the disk needs 8.5 ms for one commit of every node, and the latency stays the same. |

## The bursts

A temporary log of every write above 45 ms, in cycles of 60 s at 18,000 requests/s, showed when they happened:

| When | Cause | Change |
|---|---|---|
| Every second | A batch of switches made all nodes sync their map journals at once | Batches every 2 s; each new owner waits up to 240 ms |
| After any burst | The commit interval jumped to its cap, which we had just raised to 16 ms | A plateau at 10 ms, left only under a lasting queue |
| The rack's return | 93 maps in 5.5 s, most of them reports of partial progress | One such report per second |
| The same | The catch-up took whatever the disk gave | 6 times the clients' bytes, while the disk is congested |

Together they reduced the slow writes from 17,327 to 2,089, and the worst window from 156 to 68 ms (one run each;
they were not measured separately). Fenced writes, which we had expected to dominate, were 461 and 101 of those.
Two bursts remained, and were changed afterwards:

- The syncs of the returning rack all began in one second. A leased node now spreads them over 3 s.
- Every process applied the rebalance plan at once. A large update now waits for up to 250 ms.

Changed by reasoning or from a profile of the rack's return, and not measured alone:

- All nodes reached the threshold of an index flush within the same seconds, at a cost of 0.7 cores. The threshold
  now depends on the disk's id.
- A pull kept the map alive, so each update copied 1.2 MB: 0.3 cores with the updates themselves.
- Both halves of a digest exchange visit every shard, on every node at the same instant. Each now has a random delay.
- An owner confirms a write that is repeated after a fence from its index, without two more syncs.

[The history](performance-history.md#the-maintenance-cycle-in-010) has the results.

## Cycles between the steps

On a machine that ran nothing else, at 7c3c349: the threads and the cache were changed, but none of the above
except the repeated write. One run per row.

| Requests/s | Write p99 of the first window | Of the rack's return | Of the others | Plan moved | Host wait |
|---|---|---|---|---|---|
| 15,000 | 58 | 68 | 33-43 | 99% | 6 s |
| 20,000 | 53 | 88 | 39-49 | 99% | 12 s |
| 25,000 | 101 | 156 | 58-124 | 79% | 63 s |
| 25,000 | 60 | 231 | 37-225 | 69% | 9 s |
| 30,000 | 64 | 107 | 43-59 | 100% | 2 s |
| 35,000 | 73 | 102 | 45-60 | 100% | 2 s |

At b538e1e, with all of the above:

| Requests/s | Write p99 of the first window | Of the two windows of the catch-up | Of the others | Back to 12 pieces | Host wait |
|---|---|---|---|---|---|
| 15,000 | 41 | 46, 33 | 26-35 | 7.3 s | 2 s |
| 20,000 | 99 | 94, 62 | 38-63 | 7.7 s | 172 s |
| 25,000 | 40 | 97, 59 | 36-42 | 7.4 s | 5 s |
| 30,000 | 46 | 100, 64 | 37-50 | 8.2 s | 3 s |
| 35,000 | 63 | 168, 87 | 48-61 | 11.0 s | 5 s |

## A slower catch-up

So up to 30,000 requests/s, only the catch-up broke the limit. Commit 09ed136 lowers its rate to twice that of the
clients as the disk saturates, and spreads the syncs over 5 s:

| Requests/s | Write p99 of the rack's return | Worst other window | Back to 12 pieces | Host wait |
|---|---|---|---|---|
| 20,000 | 111 | 60 | 16.3 s | 10 s |
| 20,000 (*) | 120 | 133 | 17.6 s | 3 s |
| 25,000 | 68 | 59 | 15.9 s | 4 s |
| 25,000 | 67 | 62 | 16.1 s | 3 s |
| 30,000 (*) | 82 | 193 | 20.5 s | 11 s |
| 35,000 | 180 | 162 | 18.8 s | 45 s |

**It is not kept.** It improved that window at 25,000/s from 97 to 67 ms, but no run passed, and the recovery took
twice as long. The second in which the 20 processes start and register is slow at any pace.

(*) For 20 to 35 s, unrelated to any step, writes had a p99 of 100 to 230 ms while reads were unaffected. Four of these
18 cycles had such an episode. We suspect the host's disk, but have no evidence.

What is left is the cost of decoding: 8 reads per piece. [Parking](background-cost.md#decoding-or-parking) halved the CPU
time of a catch-up, and should be measured again in the whole cycle.

## Work that amplified itself

Temporary counters and a log of event loop iterations above 15 ms, in cycles of 30 to 75 s on a slow host. Each figure is
of one run, and the host's speed drifted between runs by more than most of the effects on latency.

| Finding | Evidence | Change |
|---|---|---|
| The neighbors of an owner that was catching up compared with it directly in every round, and the peers of a late node did too | 25,900 direct comparisons in one catch-up of 4,096 shards, at 18,000 requests/s. Two rounds coincided with a median of 200 ms among the slow writes | The owner sends a marker and is skipped; the relay waits 700 ms instead of 300. 3,700 comparisons at 16,000/s |
| One barrier saturated the nodes' CPUs for 2 s | A lease of 4.8 s and a p99 of 1 s. We infer a failed exchange, after which every shard asks 10 peers; it did not recur under the counters | The same longer window, and a timeout of 1.7 s |
| The syncs took their CPU time in the first 3 s of a catch-up of 7 s | 4.5 more cores on average, most of them early | A window of a seventh of the lease's age, from 2 to 6 s |
| All nodes wrote their index back within the same 3 s | 8 ms of CPU time each blocked the event loop for 30 to 140 ms | A threshold of 1,024 to 3,071 entries, by the disk's id |
| Gateway threads stalled for 15 to 80 ms without using the CPU | By the kernel's rule for autogroups, the cluster's session has a weight of about 33 per CPU, and a client's ten times that | The benchmarks keep clients on the nodes' CPUs. The gateway gets 9 CPUs instead of 12 |

The last change alters the placement of the load generator, so it is a change of the setup as well as of the product. In runs of 7 s at 20,000
requests/s, with clients on the nodes' CPUs, 9 gateway CPUs gave a read p99 of 17 ms and a write p99 of 49 and 53 ms. 11 gave 18 and 23 ms, and 47 and 60 ms.

At first, a marker also ended the comparisons with its sender. In the simulation, the last marker of an owner whose
clock was 3.95 s ahead then hid a missed write for as long as its group was idle. The comparison now stays due, which
costs a digest per round. The count of 3,700 is from before that change.

What failed:

- Write-backs of 512 entries cost the nodes about 1.2 cores more, presumably because each rewrites the summaries of most shards.
- A lower autogroup priority for the load generator gave no clear gain.
- Our first trace had all nodes append to one file. Its lock stalled every node at once, which looked like a fault of the rack's stop.

Together, these changes gave no measurable gain in the score. In alternating cycles at 25,000 requests/s on a quiet host, the worst
window had 114, 83 and 69 ms before (0051b03), and 80, 70 and 141 ms after (2aadafc).

## One map for a returning rack

At 20,000 requests/s, a window fails with 286 writes above 50 ms. A temporary log of every write, beside a profile of the
whole machine, showed where one cycle's came from:

| After the rack's start | Slow writes | Evidence | Change |
|---|---|---|---|
| 0.4 to 1.1 s | 760 | Reads were hardly slower. The monitors used up to 1.5 cores, and map updates 2.6. Each of the 20 registrations was committed as a map of its own | Leased nodes register in one batch, which waits up to 500 ms for the others |
| 1.3 to 4.8 s | 330 | The nodes' CPUs were 84-94% busy instead of 62%. The benchmark's own polls of `dodeca status` took 0.3 cores, at ten times a node's scheduling weight | It polls every 0.5 s instead of 0.1 s, which can only lengthen the reported recovery |
| 4.8 to 7.3 s | 3,700 | The disk wrote 100-200 MB/s more, and a flush took 1 ms instead of 0.35. This machine writes dirty pages back after 600 s, and a build had run 10 minutes earlier | The benchmarks call `sync` before they start a cluster |

The last cause is an inference. It would also explain the episodes marked (*) above, for which we had blamed the host, but one such
episode has since occurred after a `sync`.

Alternating cycles at 20,000 requests/s, each after a `sync`. The first two changes were not measured separately, and the second
is a change of the measurement, not of the product.

| | Write p99 of the rack's return | Worst window | Back to 12 pieces, s | Host wait, s |
|---|---|---|---|---|
| Before (4e91b17) | 91, 77, 107 | 91, 77, 107 | 8.3, 7.5, 7.6 | 8, 58, 5 |
| After (be3ef61) | 52, 60, 47 | 52, 60, 48 | 7.8, 7.8, 7.9 | 21, 4, 41 |

A node without a lease still registers at once, because writes may be waiting for it. Rejected without a trial: starting the rack's
processes one by one, which would change the benchmark's conditions, and `SCHED_IDLE` for a starting node, which an unprivileged process
cannot leave under the default limits.

## A source that freezes during a sync

In one of twelve cycles at 7441148, a request that began as the node froze waited for 1,999 ms. That is the timeout of a pull. With a rack
leased and a node frozen, a group whose slot has just been switched has 9 synced owners, so its writes wait for the new owner's sync. The choice
of the sources tolerates a frozen node, but one that froze after it had answered held the sync until the timeout.

We have no log of that cycle. The simulation reproduces such a wait when a node freezes within 20 ms of a switch: at least 10 of the seeds 354 to 399
of `FrozenSourceTest` waited for 1.6 to 2.0 s.

| Option | Verdict |
|---|---|
| A shorter timeout for every pull | A source with a slow disk would never complete one |
| A second pull beside the first | The same wait, with more code |
| **A first attempt with 150 ms per call, then the usual one** | All 400 seeds stay below 250 ms. A slow source costs one more round of summaries; the pulled records are kept |

A leased node makes only the usual attempt. No write waits for it, and the syncs of a returning rack are slow enough to be repeated needlessly.

The twelve cycles at 7441148, before this change:

| Requests/s | Worst window p99 | Longest wait | Plan moved, % | Back to 12 pieces, s |
|---|---|---|---|---|
| 17,500 | 141, 53, 47 | 176, 140, 1,999 | 91, 99, 99 | 8.3, 8.5, 7.7 |
| 25,000 | 60, 76, 94 | 253, 192, 150 | 100, 99, 99 | 7.6, 7.6, 8.3 |
| 35,000 | 422, 114, 125 | 874, 358, 257 | 46, 91, 99 | 12.0, 8.7, 7.8 |
| 35,000, `--kill` of the leader's rack | 121, 90, 106 | 458, 302, 597 | 91, 99, 91 | 8.8, 8.3, 8.5 |

The first run at 17,500/s had another of the episodes that slow only writes, for 22 s.

After the change, three cycles at 20,000/s on another host had 135, 176 and 56 ms at the rack's return, against 52, 60 and 47 ms at be3ef61.
The change does not apply to the returning nodes, but the two commits were not run alternately, so a regression is not excluded.

## Before these changes

Before the threads were corrected, the worst windows on a quiet host were 52-56 ms at 12,000 requests/s (3 runs), 55 ms
at 15,000, 162 ms at 20,000 and 705 ms at 30,000; one run at 10,000 had 778 ms. On a contended host, four runs at
20,000 to 30,000 had 0.5 to 20 s.
