# H12: a drain never ended, and the status named no cause

**Found by** two independent model-run tests.

**Symptom.** One object's piece of 40 MiB was sent to a node of 32 MiB, which filled up. A cut between only the source and the destination stopped a drain
with the health OK.

**Cause.** The planners gave every slot the mean size. A destination logged a failed copy only at the debug level.

**Fix.** A heartbeat names the node's unusually large shards, at most 64, and both planners count them with their size. So the drain picks another node or is
refused. It also names the copies that have failed for 5 s, which the status reports as `MOVE_STALLED` with the nodes and the cause, and counts as waiting.

**Rejected.** Decoding from the other owners during the cut would read eight times the bytes under the throttle of a move, and the
source could not be released without an answer.

**Tests.** `LargeSlotTest` and the two `MoveProgressTest.StatusNames...` cases failed before.

**Cost.** Two appended heartbeat fields.

## A destination that fails after the plan

It was only reported. The drain, and so a disk swap, waited for good if the destination had filled or was cut off from the source, and for `down_out_timeout` if it was dead ([M31](bug-M31-swap-with-a-dead-destination.md)).
From feature version 5, `MoveRedirector` gives such a slot another destination after `urgent_down_out_timeout`.

| Decision | Reason |
|---|---|
| A command for one slot, instead of a new plan | A new plan can discard other copies, and would restart a rebalance that an operator cancels at that moment |
| Only in the rack of the failed destination | The plan's spread over the racks stays as it is, whatever the order of the moves |
| Only for drains | They empty a disk that may be failing. In other moves, another destination would spoil the balance that they are for |
| A destination is not chosen while it stalls, nor for `down_out_timeout` after it has lost a slot | The fault may be the source's, and each change discards a partial copy |
| The deadline of a dead one is that of its urgent rebuild | It already allows for leases and for the outage of a rack |

**Tests.** `StalledDrainTest`: the cases for a full, a cut-off and a dead destination failed before.

**A regression.** A model-run reviewer cut the source off for 45 s, and the first version put 81 MiB on a node of 64 MiB, so the drain never ended. It had reused the rebuild planner, which ignores
planned moves if they leave no room, because a rebuild cancels them. It also chose a node whose own copies had just begun to stall, and excluded the others for good. `RedirectedDrainTest` covers the room.

**Cost and limit.** A destination that is down for 5 minutes without a lease loses its partial copy. If its rack has no other node with room, the drain still waits and `MOVE_STALLED` names the cause.
