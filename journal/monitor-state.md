# The monitors' state

## Problem

Concurrent leases and switches must not pass on the same slack, whatever happens to the leader. But the
inputs (heartbeats, clocks, the planner) exist only on the leader, and every epoch wakes every process.

## Design

The leader proposes and the state machine decides. A command carries what the leader observed, with
the boot id, tenure or fence epoch that it relied on, and is admitted again when it is applied, by the
same functions (`src/map/admission.h`). A stale command fails and changes nothing. The leader's memory
holds only the last heartbeats and the queue of lease requests; a new leader needs neither.

| Question | Choice | Rejected |
|---|---|---|
| Where does the planner run? | On the leader; the command carries the moves. | In the state machine: every version of the planner would have to give the same result forever. |
| When does the epoch advance? | When the map differs from a copy made before the batch. | A dirty flag, which a handler can forget. |
| How often is there an epoch? | One batch per 50 ms at most from the schedulers, and none when idle. | One per report: a returning rack sends hundreds. |
| Where are usage, traffic and the throttle? | Replicated outside the map, and committed every 2 s while they change. Status adds the uncommitted part. | In the map: an epoch every 2 s under any load. |

A crash of a node loses the traffic counts since its last heartbeat. If the leader fails as well, up to
2 s of them are lost.

## Cost

Measured with a loop around the functions, three runs on one AMD EPYC core of a loaded machine, clang 19
at `-O2`. The lease is for 20 nodes.

| | 260 nodes, 4,096 groups | 1,000 nodes, 16,384 groups |
|---|---|---|
| Evaluate a lease | 0.39 ms | 0.45 to 0.74 ms |
| Apply and publish one epoch, copies included | 0.70 to 0.81 ms | 2.8 to 4.1 ms |
| Delta of the pending lease, and of the grant | 12.8 kB, 0.9 kB | 37.5 kB, 0.9 kB |
| Snapshot | 550 kB | 2.3 MB |

The copies are affordable at 20 batches per second. They made Raft's default of 2,048 entries per
snapshot a replay of up to 1.6 s (extrapolated), so monitors take a snapshot every 256.

On `dodeca local up --nodes-per-rack 20` plus a 13th rack (260 node processes on 32 shared cores, no
objects and no client load, one run), timed around the command: five rack leases were granted in 0.63
to 0.75 s, one of them during a rebalance, and a refusal took 27 ms. Nodes spread the start of their
barrier work over 0.5 s, which is most of a grant.

## Rules that the first design lacked

These were found by reasoning, and each has a test.

- **A switch back keeps the failed owner as previous holder.** The first design dropped it. But it may
  have acknowledged writes and may only be frozen; on waking it would delete its pieces before the
  returning owner had repaired them, leaving a saved stripe with 9. Now every change of an owner after
  the initial placement has a previous holder and ends with a verification. A switch back also needs 8
  synced owners, since it ends a tenure that others may need as a source.
- **The end of a barrier fences groups, not only the requested nodes.** If a requested node was a
  previous holder and was released during the barrier, its `fence_epoch` no longer covers that group,
  although the counted slots change. `set_barrier` raises `min_changed_epoch` there.
- **A late heartbeat holds switches.** A stalled owner counts as available for 3 s. With a rack leased,
  a switch in that time would leave 9 owners that answer.
- **The plan stands in for a missing report when the throttle is divided.** Otherwise the k-th
  destination to report gets 1/k of it, which for 20 destinations adds up to 3.6 times the throttle.
