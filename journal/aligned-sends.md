# One message per node and poll

## Problem

With four gateways on 240 nodes, 17,500 requests/s of `documents` cost 464 us per request in the gateways, and their CPUs were saturated.
All four ran 10 threads on the same 9 CPUs. Each sent to a node up to six times per poll of that node, and woke for every packet.

## Design

- A contended node polls on a fixed grid, and stamps its position in that grid into a header field that replies did not use.
  The intervals are 3, 6 and 12 ms on one phase, so a client with an outdated interval still meets a poll.
- The client takes the earliest origin that the stamps imply, because a reply is only ever read late, and lets it drift later in small steps.
  It subtracts TCP's minimum round trip. No clock is shared.
- A relay thread sends once, 1 to 2 ms before the poll. While most of its peers poll periodically, the gateway's threads poll every millisecond.
  An idle cluster has no grid, so nothing waits there.
- The earlier controller had no hysteresis: it shortened the interval until the nodes' CPUs were contended again, whatever the rate.
  A pinned node now keeps its interval until the CPU delay is a quarter of the run time.
- Several gateways of `dodeca local` divide 12 of 32 CPUs. Four have two event loops and one relay thread each.

## Measurements

A temporary build read its parameters from shared memory, and the variants took turns of 4 s in one cluster of 240 nodes on an idle
32-core virtual machine. **Each row is one window of 3 s**, so only large differences count. The disk was in a slow episode for the first 15 s after
each preload, which lowers the nodes' CPU time and raises the latencies of those rows (marked with a star). Percentiles are of reads and writes together.

| Four gateways, 17,500/s | Gateway us | Node us | Packets | Gateway switches | p50, p99 in ms |
|---|--:|--:|--:|--:|---|
| Before* | 461, 464 | 625, 638 | 19.2, 19.4 | 2.9, 3.0 | 16, 83 |
| All changes* | 313, 302 | 643, 603 | 16.4, 16.2 | 0.6 | 15, 73 |
| All changes | 293 | 685 | 17.1 | 0.6 | 10, 38 |
| Sends every 1 ms instead of aligned ones | 363 | 711 | 21.1 | 1.2 | 11, 40 |
| Event loops that poll at once | 351 | 681 | 16.7 | 1.1 | 14, 44 |
| Event loops that poll every 2 ms | 319 | 691 | 16.2 | 0.4 | 16, 46 |
| A grid of 6 ms | 311 | 742 | 18.0 | 0.6 | 10, 41 |

| One gateway, 35,000/s | Gateway us | Node us | Packets | Late sends | p50, p99 in ms |
|---|--:|--:|--:|--:|---|
| Before* | 196 to 205 | 289 to 323 | 7.3 | | 11, 112 |
| All changes* | 156 | 271 | 5.4 | 0.2% | 10, 137 |
| Sends every 1 ms* | 173 | 268 | 7.3 | | 10, 147 |
| Event loops that poll at once* | 173 | 279 | 5.6 | 0.2% | 6, 141 |
| All changes, 1.1 cores stolen | 162, 163 | 331, 345 | 5.6 | 0.7% | 7, 53 |
| A lead of 0.5 ms; of 2 ms | 167; 162 | 337; 334 | 5.6 | 0.9%; 0.0% | 7, 60; 7, 51 |
| Ticks of 0.5 ms | 168 | 333 | 5.7 | 0.5% | 6, 46 |

So aligned sends and the event loops' ticks each save about 50 us per request in four gateways, and 12 to 17 us in one. The remaining 50 us
come from the CPU assignment and the RPC code, which were not measured apart.

**We expected the nodes to gain as much, and they gained almost nothing.** A node still had about 8 context switches and 550 us per poll, most of them for its commit.
At 35,000/s, four gateways used 265 us per request and the nodes 430, which saturated their 19 CPUs.

## Second measurement

With read copies and batched writes in the nodes, on a host that stole 3 to 5 cores throughout. So the latencies say nothing of the goal, and CPU times are inflated.

| Four gateways, 17,500/s; three alternating windows | Gateway us | Node us | Packets | Node switches |
|---|---|---|---|---|
| Replies at once (kept) | 331, 339, 324 | 663, 681, 666 | 12.7, 12.4, 12.6 | 8.7, 8.2, 8.8 |
| Replies to reads wait up to 4 ms for those to writes (commit 72316ca7) | 333, 338, 327 | 677, 693, 686 | 12.3, 12.2, 12.1 | 9.6, 9.0, 8.9 |

**Merging the replies gained nothing, and was removed.** The copies had already removed most reads, and a slow sync made its timer one more wake-up.

At an offered 35,000/s, four gateways delivered 27,600/s, and one delivered 31,500/s through a cycle of 60 s, without errors. Between 6 and 15% of the
sends were late, and 3 to 6% with a lead of 2 ms. That lead would cost every write 2 ms more, and needs a comparison of whole cycles on a quiet host.

**The hysteresis was a mistake outside pinned nodes.** On 12 nodes, one client that began straight after the preload had a median of 6.3 to 8.3 ms per GET for its first
second, against 1.3 to 1.6 ms before. Its PUTs were unchanged. In single runs of a closed loop, periodic polls lowered GETs from 38,600 to 23,900/s, and raised PUTs from 9,200 to 15,000/s.
The hysteresis now applies only to a node on one CPU, and 8 polls with one request end the interval. On a busy machine, three alternating runs
of that GET then had a median of 0.4 ms, as before the grid, against 12 to 13 ms without this rule. The closed loop was not measured again.

## Not built

| Option | Reason |
|---|---|
| A relay per rack | Calculated for four gateways: 48,000 messages/s each way instead of up to 86,000, for a second copy of every byte and 2 to 3 ms more per round. It pays only with more gateways |
| The gateway's heap in huge pages | 7% and 17% less gateway CPU time in two runs on a busy machine. But a first touch can stall an event loop for 5 ms on this host, and the tail was not measured |
| Requests serialized into one buffer per batch | A call still has three allocations in the gateway. All of RPC's user time there is about 11% of a flat profile, in which `sendmsg` has 20% and `recv` 7% |

## What remains

A node's poll has a fixed cost: two wake-ups of the event loop and four of a disk thread. At 83 polls/s on 240 nodes, each 100 us of it are 114 us per request
at 17,500/s. So the nodes' target of 360 us needs a cheaper commit, not fewer packets.

## Each rule alone

These rules had been chosen by CPU time, so we timed each by latency. A temporary build switched one rule per window of 4 s in a steady load of 35,000 requests/s on 240 nodes, on an idle machine.
**Each entry is one window.** In a run without any switch, the writes' p99 varied from 41 to 120 ms through the disk's bursts, but their median only from 27 to 32 ms. So the table has medians and 90th percentiles.

| One gateway | Reads, ms | Writes, ms | Gateway's cores | Nodes' cores |
|---|---|---|---|---|
| All rules | 5.5, 13.6 | 29, 34 | 5.0 | 8.0 |
| **Event loops without their tick of 1 ms (chosen)** | 2.6, 9.0 | 26, 30 | 4.9 | 8.0 |
| No aligned sends, and so no tick either | 2.6, 8.1 | 26, 31 | 5.2 | 8.7 |
| No inline commits | 5.3, 13.2 | 31, 37 | 4.7 | 8.5 |
| No grid; commits every 12 ms | 2.9, 6.3 | 31, 38 | 6.0 | 11.4 |
| A grid and commits at 6 ms | 5.6, 9.9 | 49, 60 | 5.0 | 11.8 |

| Four gateways | Reads, ms | Writes, ms | Gateways' cores | Nodes' cores |
|---|---|---|---|---|
| All rules | 8.1, 17.4; 7.6, 16.9 | 34, 44; 33, 42 | 6.6; 6.9 | 10.4; 10.6 |
| **No tick (chosen)** | 6.3, 15.5; 8.3, 21.5 | 31, 43; 38, 53 | 7.3; 8.3 | 10.9; 12.4 |
| No aligned sends | 6.1, 12.2; 7.2, 18.2 | 29, 38; 39, 58 | 8.7; 8.7 | 12.2; 12.5 |
| No tick and no inline commits | 7.9, 21.0 | 38, 51 | 8.0 | 12.8 |
| No tick and no grid | 10.9, 25.6 | 48, 83 | 9.3 | 14.2 |

The latency that [we had attributed to aligned sends](latency-of-quiet-windows.md) was that of the event loops' tick, which a request passes three or four times. It is deleted.
With four gateways that costs about one core, and the windows show no clear gain or loss. Aligned sends, the grid and inline commits stay: without any one of them, no write is faster, and the nodes need more of the CPUs that the rack's return saturates.
With a shorter grid, the disk's mean request rose from 0.4 to 2 ms.
