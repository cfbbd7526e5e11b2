# M36: a switch back fails the simulator's check of switches

**Found by** seed 92008577 of the cluster simulation. **An error of the checker.**

**Symptom.** `P5: switch with available_count=8 rebalance_state=0: epoch=101 group=1 slot=2 owner=r08n1 previous_holder=r14n1`.

**Cause.** The batch of epoch 101 held the report of the eighth synced owner, and after it the switch back. The product checks its
conditions when the command runs. The checker read them from the previous map, which had 7 synced owners.

| Option | Report, then switch back (valid) | Switch back, then report (invalid) | Restart, then switch back (invalid) |
|---|---|---|---|
| The previous map (before) | Rejected | Rejected | Accepted |
| Either map (a prototype) | Accepted | Accepted | Accepted |
| **The map on which the command ran** | Accepted | Rejected | Rejected |

Only the last is exact, and it is stricter than the old check. It needs an observer in `apply_batch`, which the daemons leave empty.

**Test.** `SwitchBackCheckTest` has these orders. On the schedule of 4c48f4f, the seed passes with the new check, and so do 256 new ones.

**Model-made review, by reading.** At least as strict. The conditions are the same, and only their map differs. A slot without a recorded map
falls to the checks of a rebuild or an ordinary switch, so a gap in the observer can only add a violation.
