# Slowing background work when client latency rises

## Problem

A fixed throttle is either too slow at night or too fast at the peak. But the maintenance cycle counts only if the
rebalance keeps 90% of its throttle while p99 is under 50 ms, so feedback must not act below a target.

## Options

| Option | Verdict |
|---|---|
| Each node yields when its own disk queue grows | Sees neither the gateways' CPU nor the network, and cannot know the latency that clients get. The store's priorities already do this part. Not built. |
| React to latency above a learned baseline | Slows a rebalance at 20 ms because the night had 2 ms, which fails the cycle. Not built. |
| Gateways send histograms; the leader compares p99 with a setting | Chosen. The leader already divides both budgets in every heartbeat response. |

Details, each from a case that must not slow the work:

- Two 5 s windows in a row must be slow, since one is usually a stalled node or an election.
- Requests above 1 MiB, listings and refused requests are left out, and the clock starts at the request's last byte.
  Otherwise video, a slow uplink or a client without a key would decide the rate.
- The target is 100 ms, not 50 ms: a 10 s window with p99 at 50 ms can contain a 5 s window with 2% above it.
- The minimums are 10% and 25%. The cause may be something else, and then the work must still end.

## A wrong guess

The first version adjusted the rate at all times. On 260 local nodes, the closed-loop preload before a cycle had a p99
near 1 s. A long preload would leave the rate at 10%, and the rebalance would spend half of a 90 s cycle
recovering from latency that it never caused. Now the rate is 100% whenever no rebalance or rebuild runs.

## Measured

26 local nodes, 1,000 requests/s, throttle 300 KiB/s, one run on a busy 32-core machine. The target was 1 ms for 35 s, then 10 s.

| Seconds | 5 | 10 | 15 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Allowed, % | 100 | 50 | 25 | 12 | 10 | 20 | 40 | 60 | 80 | 100 | 100 |
| Moved, KiB/s | 344 | 180 | 72 | 46 | 32 | 63 | 104 | 191 | 241 | 273 | 289 |

This shows that the rate follows. How much latency a slowdown recovers is not measured.

## One slow gateway

The first rule took the p99 of all requests. On [separate machines](separate-machines.md#the-maintenance-cycle), a
gateway that lacked CPU time had 3 to 5% of them, and so decided that p99. Three runs moved 23 to 35% of their plan.

| Rule | Verdict |
|---|---|
| Weight the gateways by request count | The sum of their histograms already does that. |
| Drop the slowest gateway | Run 2 had three slow ones. |
| The median of the gateways' p99 | Two gateways with equal shares decide it by chance, idle ones outvote a busy one, and one with under 100 requests has no p99. |
| The p99 of the fastest gateways that together served a third of the requests | Chosen. Every gateway uses every node, so a fast one with a real share shows that the nodes are not the cause. One gateway behaves as before. |

The cost: if a rebalance saturates a link that only some gateways use, nothing slows it. Unit tests check the rule;
the runs on separate machines were not repeated with it.

## Latency that the rebalance does not cause

The maintenance cycle moves 6.6 MB/s beside 800 MB/s of requests. A slow shared disk, a stopped rack or a slow network kept the
p99 of writes above 100 ms, so runs moved 33 to 89% of their plan on one machine and a fifth on separate ones, and none counted.
Their latency did not recover at 10%.

| Rule | Verdict |
|---|---|
| Keep a slowdown only if it has helped | Needs no model of the resource. But the cycle's p99 varies between 92 and 147 ms by itself, so a probe would often seem to help, and each one costs 3 to 6% of the plan. Not built. |
| A floor from each node's share of its disk's time | Needs a new field in the heartbeat, and misses the CPU and the network. Not built. |
| A floor from the bytes that clients write | Ignores the gateways' caches, but is 0 for clients that only read. Not built. |
| A floor of 1/32 of the bytes that clients read and write | **Chosen.** The leader has the number already, and the rule has no state. |

The cycle's floor is 25 MB/s at 35,000 requests/s, and covers its throttle from about 9,300 requests/s. A rebuild has no such floor,
since it reads 8 bytes for each one.

| Simulated, in `RebalanceLatencyTest` | Without the floor | With it |
|---|---|---|
| Gateways 40 ms away; a throttle of 3.2 MB in 40 s beside 3.2 MB/s | 1.6 MB moved, slowed to 10% | 3.9 MB with the initial bursts, at 100% |
| A rebalance of 6 MB/s on disks of 4 MB/s, beside 40 kB/s | Slowed | Slowed: the p99 of writes goes from 8 to 458 ms, and back to 83 ms at 10% |

The cost: bytes stand for load. Reads from a gateway's cache raise the floor although no node serves them, and a move of small pieces costs more
seeks per byte than a video. The [disk's time budget](disk-time-budget.md) still applies then.
