# A week of the customer's operations

## Problem

Show that a week of routine work at 260 nodes rebuilds one lost disk and nothing else. At the production
interval a week is 314 million heartbeats and 2.4 million scheduler runs, which is too slow for CI.

## How it is shortened

| Option | Verdict |
|---|---|
| A longer heartbeat interval | The interval and the scheduler periods are constants, and a 30 s stall would no longer mark a node down |
| Call the schedulers from the test | Would test a copy of the leader's loop |
| Run the real leader at production timing, and skip quiet periods | Chosen |

`week_simulation` runs the production state machine, `Leader` and request handlers with default
settings. A log that commits after 2 ms replaces Raft, and function calls replace RPC. A leader change
is a new term after 1.2 s without a leader. The leader runs for 4 s before and after every event, and
for 4 s in every 5 minutes: 3.4 h of the 168. In between its process is paused, while its clock advances
and the nodes transfer at their last budgets. A timer that expires during a skip fires before the next
event, so a node that returns cannot hide a premature rebuild. Skips delay a reaction by up to 5 minutes.

Nodes are byte counters. Each transfers at most 100 MB/s, and misses 2.9 MB/s of writes while it is down.
Barriers and verification take one heartbeat. Client load and the limits of source disks are not modelled.

## Sizes

The target figures, 16 TB nodes and a 400 TB rebalance, disagree. A 13th rack receives 1/13 of the bytes,
so 240 full nodes of 16 TB could give it only 295 TB.

The first run uses 28 TB nodes that hold 21.8 TB, which makes 400 TB possible. The second uses
16 TB nodes that hold 12.5 TB, throttled to 420 MB/s so that it also lasts the week.

## Results

Both weeks have 168 stalls of 30 s, 42 reboots of 2 to 4 minutes, 26 leader changes, and 15 nodes serviced
for 35 to 70 minutes under leases of 1 h, three at a time. One disk is lost just before three such leases.
Durations are virtual time, from `build/release/week_simulation`; each run takes 18 s on one core.

| | 28 TB nodes | 16 TB nodes |
|---|---|---|
| Slots rebuilt: of the lost disk, of others | 199, 0 | 199, 0 |
| Rebuilt bytes written (8 times as many are read) | 21.2 TB | 12.1 TB |
| First rebuild and last release, after the loss | 0.53 h, 6.15 h | 0.16 h, 3.79 h |
| Rebalance | 401.3 TB in 156.9 h | 230.1 TB in 155.1 h |
| Catch-up | 0.17 TB | 0.17 TB |
| Fewest pieces after a lease or a switch | 10 | 10 |
| Refused lease requests (repeated every 5 minutes); longest wait | 32; 1.17 h | 20; 0.92 h |

The early start in the second run is before `down_out_timeout`, which only `urgent_down_out_timeout`
permits. Only the lost disk's slots were rebuilt in either run.

Leases of single nodes conflict more often than expected: three nodes of different racks often share a
group, and a lost disk takes one of the two spare pieces. Servicing one rack at a time avoids the waits.
