# M32: a drain was refused, and a swap omitted its copy, while other moves awaited their release

**Found by** CI: `test_role_deploys_a_cluster_and_adds_a_rack` failed once, after it had passed in other runs of the same commit.

**Symptom.** `Node r4n1 has 192 slots, of which only 149 have a destination; add a node first`, in a rack with three other
nodes that had room. By reading, `node replace-disk` takes that error as its reason to skip the copy, and so refills a
readable disk by decoding.

**Cause.** A previous holder cannot become a destination in its group until its release. The test drained a node a fraction
of a second after the switches of a rebalance. In a small rack, the only other node for a slot was then such a holder. The
leader reported this temporary state with the error for a permanent lack of nodes.

**Wrong guess.** That the test only waited for too weak a condition. A longer wait would have hidden the bug.

**Fix.** If a drain's plan is incomplete, the leader plans again as if the previous holders were released. If that plan is
complete, it returns `UNAVAILABLE`. A disk swap already repeats a call after that error, and `node drain` now does within its
`--timeout`. Holding other switches until the release was rejected: a stalled release would then hold the rebuilds too.

**The same mistake elsewhere.** `rebalance start` and `node undrain` also plan around previous holders, but refuse nothing.
If their plan omits a slot of a draining node, `DRAIN_STALLED` reports that.

**Tests.** `DataMovementTest.DrainIsOnlyPostponedWhileItsDestinationIsAPreviousHolder` failed before the fix. The deployment
test is unchanged. On 16 real nodes in 4 racks, a drain 0 to 0.39 s after `rebalance start` failed in 24 of 40 runs before
the fix, and in none of 40 after it.

**Cost.** A second plan for each refused drain. `node drain` reports any `UNAVAILABLE` only after its timeout.

## A second cause: switches that were proposed, but not yet applied

An independent model-run review of the fix saw 1 of 182 such drains end with `the rebalance has ended, and node=r04n01 still
holds slots`. The leader had planned on a map without a batch of switches that was already in its log, so the plan omitted
slots. `MoveScheduler::hold_switches` now waits for that batch before a drain, an undrain or a rebalance is planned. That costs
at most one commit. `DrainIncludesTheSlotsOfUncommittedSwitches` fails without the wait. A first version of that test stalled the
monitors' disks, and passed without the fix; the present one varies the time of the drain.
