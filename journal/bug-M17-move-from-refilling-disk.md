# M17: a move from a disk that was being refilled ignored its throttle

**Found by** a model-made review, which suspected that a node that returns after `declare-lost` is refilled without the budget, or rebuilds pieces that it has.

**What we refuted.** In `ReturningNodeTest`, an intact disk fetches nothing, an empty one is refilled within the budget, and a running rebuild keeps its
budget and writes each piece once. All three passed without a change.

**Symptom.** If a rebalance moved a slot that the refill had not reached, the whole shard was decoded at full speed. In the simulator, nothing
moved for 16 s, and then 18,000 bytes at once, at a limit of 1 KiB/s.

**Cause.** The copy found no piece on its source and ended. The slot switched, and the remainder of a move waits for no budget. The mean rate held, because the
empty copy had waited for the budget of those bytes.

**Fix.** From feature version 3, a move waits until the new disk has refilled that group. A full disk is exempt, because its refill may need the switch.

**Test.** `RefillingSourceTest.MoveKeepsItsThrottle` failed without the fix, and also without the part that wakes the destination after each group.

**Wrong guesses.** Two drains on real processes, and one from a slow simulated disk, did not show it: moves get 1/16 of the rebuild budget, so the refill was ahead
of them. It takes a plan with few moves. We reproduced that only in the simulator.

**Rejected by reading.** Turning the switch into a rebuild would end the rebalance, and `--wait`, while the source still holds slots.

**Cost.** The drain of a refilling node ends only after its refill. To give up that disk sooner, stop the node and declare it lost.
