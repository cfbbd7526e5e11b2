# M31: a disk swap failed if a destination of its copy was dead

**Found by** an independent model-run test of the fixes of rolls. Release 0.2.0 has it too.

**Symptom.** `node replace-disk` waited until the dead node was out, and exited with `the drain ended while node=r07n01 still holds slots`.

**Cause.** The monitors drop the moves to a node that is out, and the command requested its drain only once.

**Fix.** It requests the drain again if a node has gone out meanwhile, unless an operator has cancelled the rebalance or undrained the node.

**Test.** `test_swap_plans_again_if_a_destination_goes_out` failed before the fix.

**Cost and limit.** One more fetch of the map. The copy still waits until the dead node is out or declared lost.
