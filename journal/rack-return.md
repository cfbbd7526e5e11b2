# The lease and the return of a rack

## Problem

The windows of the maintenance cycle that contain a lease or the rack's return had a write p99 of 84 and 90 ms even at 10,000 requests/s, and the others 21 to 38.
At 35,000 requests/s, the cluster had 12 pieces again 14 s after the return. The goals are 50 ms and 6 s.

`./dev bench rack-return` runs only these steps, and prints the latency and the cost of each second.

## Fences

A fence makes every write in progress repeat a round. A window of 10 s misses its p99 if 100 ms of its writes are late, and a write takes 20 to 35 ms, so by
arithmetic three or four fences fail a window at any rate. One rack's service had four, each of every group, and the next lease followed within seconds.

| Map | Fenced before | Now |
|---|---|---|
| The lease becomes pending | Yes | Yes: fewer owners count |
| The grant, or an extension | Yes | Only groups in which further owners count, because writes may be waiting for those |
| The rack registers | Yes | Yes: an acknowledgement must not outlive its process |
| The release | Yes | Only for a node that has not caught up. A write under the older map merely does not count the node |

We simulated a window of 10 s with a release, a lease and its release, at 400 writes/s and a steady p99 of 45 ms, with three seeds at feature versions 3 and 4.
The writes above 1.1 times the steady p99 fell from 25-38 to 9-14 of 4,000, and the window's p99 from 48-49 ms to 45 ms.

`NodeInfo::fence_epoch` had two more jobs. It invalidated an expiry in flight, which the lease's own epoch now does too. And a monitor recovery infers a grace period from it,
which is why the release of a node that is down still fences. The rule applies from feature version 4, so older logs replay unchanged.

We first assumed that no write needs the released node. But one that begins after the release, on a gateway that lacks that map, then failed beside a full disk
(`FullDiskFailsNoWriteUnderSupersededMap`). A write round that is delayed or would fail now repeats if the latest map counts more owners.

## The duration of the catch-up

The 14 s were the scheduler's floor, not a cost: a node that returns after 40 s has about 300 slices of work, and on a shared CPU it paused for 50 ms after each.
That pause protects the node's clients, and a leased node has none. The sources have their own pauses.

Measured in the simulator's virtual time: one of 12 nodes with 256 shards misses 10,000 pieces of 4.5 KiB, under 250 writes/s, with a CPU delay of 0.6 ms and messages
that take up to 12 ms. That is one node's share of the cycle at 35,000 requests/s. Simulated code takes no time, so these are lower bounds.

| Longest pause of a leased node | Small pieces in flight | Back to 12 pieces |
|---|---|---|
| 50 ms | 160 | 11.9 s |
| 50 ms | 1,000 | 10.7 s |
| 10 ms | 160 | 3.6 s |
| 10 ms | 1,000 | 2.6 s |
| 15 ms | 1,000 | 3.6 s |

With 1,000 pieces in flight, the pause sets the pace, and slower round trips change little.

Counting the starts of the syncs then showed a burst. A node pauses only while clients use it, and a node that has just started has none until the gateways reconnect.
So it began all syncs, and opened all of its connections, at once. Earlier cycles had found that first second slow "at any pace".

| Change, each on top of the last | Most of the 256 syncs in 250 ms | Back to 12 pieces |
|---|---|---|
| The last row above | 256 | 3.6 s |
| A leased node assumes at its registration that clients are active | 68 | 5.0 s |
| The starts of its syncs get a fifth of the slices, beside the records and pieces | 26 | 5.0 s |
| **A longest pause of 12 ms** | Not counted | **4.1 s** |

The cost is the same CPU time in a third of the time, on CPUs that other nodes share
only in a local cluster. [Earlier cycles](scheduler.md#measurements) had more slow writes with a faster catch-up.

## What a caught-up piece costs

A profile of 48 nodes on a busy machine, in which a rack missed about 13,000 pieces in 1,024 shards, showed 185 us of CPU time per piece, all processes included.

| Part | Share |
|---|---|
| Sending, with the kernel's delivery on loopback | 20% |
| Index cursors for the descent of the hash tree and the listing | 15% |
| Reading 8 blocks from the page cache | 13% |
| Decoding and checksums | 3% |

In another run, each shard made 26 calls: 11 summaries, 3.5 levels of the tree, a listing, the records, 1.2 for successors, and 8.3 for blocks.
No part dominates, and none was changed. Merging the levels of the tree into one call and asking 8 owners instead of 11 would remove 5 of the 26.
Only [parking](background-cost.md#decoding-or-parking) has halved the cost.

## Not measured

No run on 240 nodes has confirmed these changes. In our runs of `./dev bench rack-return`, the host took 12 to 16 of the 32 cores. A steady write already
had a median of 150 ms at 10,000 requests/s, and the runs at 35,000/s did not end within 90 s. So the share of the fences in a real window is arithmetic, and the 4.1 s are simulated.
The barrier's own work, the reconnects and the returning nodes' replay were not separated.
