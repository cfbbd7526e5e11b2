# The control plane at 1,000 nodes

## Problem

With 1,000 nodes in 50 racks, a map change must reach every node within 1 s, a lease check must take under
100 ms and a rebalance plan under 5 s, and an idle leader must use under one core. The simulator's virtual
time shows none of these, and 1,000 real nodes would measure the one test disk.

## Method

`./dev bench control-plane --trials 10` starts 5 real monitor processes, with real syncs, and
`bench/stand_in_nodes`: 1,000 stand-ins on 8 threads, then 20 more as a new rack. The placement has the
default of 16,384 groups.

A stand-in runs the production `ClusterConnection`, with its own sockets, subscription and copy of the map.
It registers and sends a heartbeat every 500 ms. Its usage grows, so the "idle" leader commits 1,020 usage
reports every 2 s, as it would under writes. Sharing one map among the stand-ins would save most of their
5 GB, but would omit the cost of decoding.

Each time runs from before the start of the `dodeca` command: until its exit, or until the last stand-in has
applied the map. So it includes the process start, the search for the leader, the decision and the Raft commit.

Not measured: TLS and network delay; a real node's work on a new map (its journal sync and its shards) and on a
barrier; gateways; and the stream of epochs of a running rebalance or of a rack's catch-up.

## Results

Measured on a 32-core AMD EPYC virtual machine **under other load**. Median and worst of 10 trials, for two
runs. The first ran under `perf record`.

| | Limit | Load average 51 to 79 | Load average 65 to 123 |
|---|---|---|---|
| Busiest monitor, idle | 100% of a core | 6%, 8% | 7%, 8% |
| Lease check of a rack | 100 ms | 25, 48 ms | 41, 57 ms |
| The same for 3 racks, refused with a safe subset | 100 ms | 42, 52 ms | 53, 64 ms |
| Plan for a new rack | 5 s | 49, 69 ms | 67, 93 ms |
| `dodeca status --json` | | 65, 75 ms | 78, 106 ms |
| Map change: a setting | 1 s | 40, 60 ms | 77, 158 ms |
| Map change: barrier and rack lease (two epochs) | 1 s | 300, 308 ms | 344, 582 ms |
| Map change: release | 1 s | 37, 62 ms | 75, 121 ms |
| Map change: plan and start a rebalance | 1 s | 332, 387 ms | 535, 620 ms |
| Map change: cancel it | 1 s | 297, 343 ms | 444, 539 ms |
| Map change: a setting, with a follower frozen | 1 s | 490, 533 ms | 437, 537 ms |
| Once per cluster: registration, activation | | 1.1 s, 6.6 s | 1.2 s, 6.9 s |

## Decision

Every figure was within its limit in the first run, so the monitors were not changed.

- The stand-ins used 76% of the CPU samples, mostly to decode and encode maps and deltas. Each thread does that
  for 125 nodes in turn, which real nodes do in parallel. This inflates the rebalance rows and the activation.
- The largest item of the `dodeca` processes is `build_role_index`, a pass over the table at each epoch, with 13%
  of their samples. An incremental index is not worth its code at this cost.
- A lease takes about 300 ms also with 24 nodes: it waits for the command's next renewal, sent every 250 ms.
- The subscribers of a frozen monitor learn of an epoch from the reply to their next heartbeat, which bounds
  that row. Their long poll would time out only after 2 s.

A wrong guess: each command subscribes to the map, and the snapshot of 16,384 groups was expected to push the
check over its limit. The check took 28 ms with 24 nodes and 512 groups, about the same.
