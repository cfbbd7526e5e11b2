# M31: a disk swap failed if a destination of its copy was dead

**Found by** an independent model-run test of the fixes of rolls. Release 0.2.0 has it too.

**Symptom.** `node replace-disk` waited until the dead node was out, and exited with `the drain ended while node=r07n01 still holds slots`.

**Cause.** The monitors drop the moves to a node that is out, and the command requested its drain only once.

**Fix.** It requests the drain again if a node has gone out meanwhile, unless an operator has cancelled the rebalance or undrained the node.

**Test.** `test_swap_plans_again_if_a_destination_goes_out` failed before the fix.

**Cost and limit.** One more fetch of the map. Unless the leader [replaces the dead node](bug-H12-stalled-drain.md#a-destination-that-fails-after-the-plan), the copy waits until that is out or declared lost.

**A destination that returned.** An independent model-run test of this fix started the destination again before the other copies ended. It was in in both maps that the command compared, so the swap
failed as before. A node that was marked up meanwhile now counts too. `test_swap_plans_again_if_a_destination_returns_from_out` failed before.

**Beside a lost object.** The same test got that error for an owner that lacks the piece of a lost object. Its drain leaves it a retained holder, because its read may only have failed.
We keep this refusal: a copying swap must not discard a piece that it could not copy. The error now names the cause and the ways out, instead of advising a repetition that cannot succeed.
