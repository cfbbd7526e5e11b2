# Sharing the network between clients and rebuilds

**The product has no network share.** The fetch window described here is in commit 8dd9139
(`src/node/reconciliation/fetch_window.h`, with the simulation `link_sharing_test.cc`). It was written before the change of hedging
was merged, and was not ported to it. Its predecessor, a rate-based pacer, is in commit a5145a2. Only the fix in the
[last section](#groups-with-nine-owners) is in the product.

## Problem

A rebuild fetches 8 bytes for each that it writes, and keeps up to 16 MiB requested. On a slow link that is a queue in front
of every client request to the destination. The leader's latency feedback acts only above 100 ms, and after 10 s.

## The fetch window

In commit 8dd9139, a node limits the bytes that its repairs and moves have requested and not yet received. It pings their sources, and shrinks this
window when most round trips exceed its baseline. Otherwise the window grows, so that background work can fill a link without
a standing queue. No link speed is configured. The baseline comes from the first 100 ms of every 2 s of the wall clock, in which
all nodes use their smallest window, 32 KiB. Urgent repairs, records and sources on loopback are exempt.

## Setup

24 virtual machines of 2 vCPUs had one node each, in 12 racks, with links capped at 200 Mbit/s. Three gateways without a
cache served `documents` at 1,500 requests/s. Three nodes in three racks were lost, so each of their rack's other nodes
rebuilt 256 slots. Except in the first row, the writes were all of new keys. Each row is one run on other machines, whose
noise differs, so compare within a row. The times are the write p99 of each 10 s window, in ms.

## Options

| Option | All nodes up | Nodes lost, rebuilds held | Rebuilding | Rebuilt, MB/s in all |
|---|---|---|---|---|
| No limit (5931e3a) | 29, 26, 25 | | 262, 123, 126 | 6.1 |
| A rate that pings control, while clients are active | 23, 22 | 37, 36 | 90, 31, 28 | 4.7 |
| The same at all times | 46, 46 | | 145, 98, 72 | 4.5 |
| A window of bytes; pings go with the requests | 37, 28 | 33, 31, 31, 35 | 37, 72, 72 | 4.6 |
| **A window; pings follow the responses** (8dd9139) | 40, 35 | 47, 61, 54, 47 | 51, 69, 53 | 4.9 |

In the last two rows, held and rebuilding windows alternate. The last row's rebuilding windows are 0.94, 1.19 and 1.05 times
the mean of their neighbours, but **1.35 to 1.8 times the p99 with all nodes, which misses the goal of 1.25**.
With 3 of 24 nodes lost, half of the groups have
exactly 10 owners, so their writes wait for the slowest. The links would allow about 8.7 MB/s. That run's read p99 was 21 and 18 ms with all
nodes, 20, 20, 21 and 18 ms with the rebuilds held, and 19, 22 and 20 ms while rebuilding.

The first row overstates the queue's effect: 6% of its writes failed after 100 ms of retries, for the reason in the last
section. Its median write was 33 to 49 ms against 13, and its read p99 35 ms against 14. It also reused a modified preload, which
made the generator report earlier overwrites as wrong.

- **A rate was the wrong variable.** While sources delayed their responses, no queue formed, and the simulator's rate grew to
  20 times the link. The responses then arrived together, with a queue of 250 ms. A window bounds that.
- **A ping that accompanies a burst of requests returns before their responses**, so a throttled rebuild inflated its window.
- The minimum round trip as a baseline (LEDBAT) would let jitter starve a rebuild, and a baseline per node would include the queue of
  the other nodes on its machine. So the baseline is a quartile, from intervals that the wall clock aligns. Neither alternative was built.
- A configured link speed was not built: nodes share links, and the bottleneck may be a rack's uplink.

## What the window does not cover

Repairs and moves enter the window in order of arrival; their weights apply only to the CPU and the disk. Several nodes behind one
link, links above 200 Mbit/s and a large cluster's catch-up were not measured with the window. With the rate, a rack of 35 nodes
[caught up in 35 s](separate-machines.md#420-nodes-and-one-bucket), against 16 s in 0.1.0.

## Groups with nine owners

The first run returned 503 to writes for a minute after `declare-lost`. One group in 8 had lost three owners, and got a new
one only at its turn among the four rebuilds per destination. Such a group now skips that limit. No later run had a failed request.
