# M36: a switch back fails the simulator's check of switches

**Found by** seed 92008577 of the cluster simulation. **Open; no fix was tried.**

**Symptom.** `P5: switch with available_count=8 rebalance_state=0: epoch=101 group=1 slot=2 owner=r08n1 previous_holder=r14n1`.

**Cause.** Unknown. The slot returned to its previous holder, one epoch after another node had registered. `is_switch_back` of the
checker did not accept that change, and so judged it as an ordinary switch. We did not determine which of its conditions failed.

**Test.** `FailedSeedTest.SwitchBackAfterARestartMeetsItsConditions` is the expected failure. A change of the simulated schedule can make it pass without a fix.
