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

**Cost.** Two appended heartbeat fields. A destination that fills after the plan is reported, and not replaced automatically.
