# L33: a returned node got a lease before it had restored a lost object

**Found by** a model-made analysis of the simulation's seeds 71003524 and 71010341, on 0e5dae9.

**Symptom.** An object has 7 pieces after `declare-lost`. One of the declared nodes returns with the eighth, so the object is readable. A lease of that
node was granted at once, before the owners had fetched the piece. After a swap of its disk, the object was lost for good.

**Cause.** Admission ignored a retained holder whose slot had been released, so its group had no barrier.

**Fix.** It counts such a holder while it is up. The return has voided the proofs of the loss, so each barrier owner restores the object, or proves the loss again.

That was not enough. In an independent model-run test on real processes, the holder stalled for 8 s during the barrier, was marked down, and got its lease: 100 of 100 objects were lost.
A holder that is down now gets no lease until it returns or is declared lost. The first checker had the same gap.

**Rejected by reading.** Refusing the lease while the node is retained. The source of a move is also retained beside a lost object, so one lost object would stop every roll.

**The checker was also wrong.** In both seeds the object was already lost at the grant, or the leased holder was declared lost. The manual promises leases in that state, but the checker counted the pieces of
nodes that were declared lost until they got a lease. It now records at each grant which writes were lost and whether the node was declared lost, and exempts only those pieces. They must still exist.
Two earlier versions judged this at the time of each check, and failed when a holder returned during the lease. Both seeds pass on 0e5dae9 with the new checker.

**Tests.** `RetainedHolderTest.LeaseOfAReturnedNodeFollowsTheRestorationOfTheObject` lost the object before the fix, and `ReturnedNodeGetsNoLeaseByGoingDownAgain` failed before its second part. `LostObjectBlocksNoLeaseOfItsHolders` covers the converse.

**Cost.** Such a lease needs 10 available pieces in that group, and waits for its barrier.

**Unchanged.** While an object is lost, its other holders get leases, as the manual promises. A swap of their disks can then prevent its restoration, so the manual says to format no disk first.

## The other holders

**A swap without a spare node.** We believed that `node replace-disk` refuses the disk of such a holder. A model-made review of that claim found that the check followed the copy, which is skipped if no other node can
take the slots. The rebuild of the lost nodes may have taken the last spare ones. The command now makes the same check in that case: it refuses a node of a group that retains a holder for lost objects.
`test_swap_without_a_spare_node_keeps_the_pieces_of_lost_objects` failed before, where the swap exited 0. The cost is that such a swap needs `--no-copy`.
A further review found that the command also skipped the check for a node that is down, whose disk may be intact. The test has that case now, and failed without the check.

**Tried and not kept: no lease for a running owner while such a retained holder is down.** These 7 lines in the admission kept the object restorable in the simulator. They also failed 6 of 58 related scenarios,
which assert the manual's promise that leases work again after `declare-lost`. One lost object would stop every reboot of its 12 owners, and the ways out, a deletion or `node remove`, both end the chance that the rule protects.
A lease itself erases nothing. The monitors' state machine also runs the admission, so the rule would need a feature version.

**Fix.** That left the loss as the default: the cluster cannot know what a lease's holder does. Both objections had an answer. The leader alone applies the rule, so it needs no feature version, and
`--ignore-lost-objects` permits a reboot without giving up the object. A holder of a group is refused with `OBJECTS_LOST` while a retained holder of its lost objects is absent, or a lost node is still an owner beside them.
A waiting request that is refused so delays no other one. `node replace-disk --no-copy` implies the flag.

`DiskSwapUnderALeaseKeepsALostObjectRestorable` was the expected failure. `DeletionOfTheLostObjectEndsTheWaitForALease` covers the end. The scenarios of the barrier and the random operator now pass the flag, so that they
still test the other rules.

**Cost.** Automation that leases such nodes stops until an operator decides. A lease that was granted before the loss is not revoked.

## A return under the lease

The same independent test leased a node while it was declared lost, and then started it. A repeated request answered "Already granted", and a swap lost 56 and 60 of 100 objects
that the node could have restored. A granted lease has no barrier, and a lost object makes no slot unavailable. A node that is still an owner, for lack of spare nodes, had the same gap.

| Option | Outcome (the first three by reading) |
|---|---|
| End the lease at the return, or at the repeated request | Its holder may still stop the machine, and other leases would count on it |
| Refuse until the holder is released | Never ends if the node cannot restore every object, and misses owners |
| Compare the epochs of the lease and of the return | An extension overwrites the lease's epoch |
| Owners report the groups in which a proof of a loss is void | Chosen |

**Fix.** The heartbeat has a new last field, `groups_with_void_proofs`. A request or check of a leased holder is unsafe while an available owner with lost objects lists its group, or has not seen the
holder's return; `extend` then warns.

**Tests.** The former expected failure `RepeatedRequestOfANodeThatReturnedUnderItsLeaseLosesNoObject`, `ExtendedLeaseOfAReturnedNodeIsSafeOnlyAfterTheRestoration`, `LeaseOfAReturnedNodeDoesNotBecomeSafeByAStall` and
`ReturnedOwnerTest.RepeatedRequestWaitsForTheRestoration` fail without the fix. `LeaseOfAReturnedNodeIsSafeOnceTheLossIsProvenAgain` covers the converse.

**Heartbeats were not enough for a holder that is down.** In an independent model-run test of this fix, the returned owner stalled, and then the leader or the other owners restarted. No heartbeat
listed the group, and 96 to 100 of 100 objects were lost. The first version also refused every retained holder that was down, so a roll that had rightly stopped one could not resume.
The monitors now record `has_returned_under_lease` (feature version 3) when a leased node that was declared lost returns. Only such a holder is refused for being down, or for a missing heartbeat of an owner.
The tests are `NewLeaderRefusesTheRepeatedRequestOfAStalledHolder`, `RestartOfTheOtherOwnersDoesNotMakeAStalledHolderSafe` and `RequestCanBeRepeatedForAHolderThatWasStoppedAfterItsBarrier`.

A further independent model-run test found two mistakes in that record. It blocked the swap of a disk that failed twice, although no object was lost, so it now applies only if the group may have lost objects
(`SecondFailureBlocksNoRequestWithoutLostObjects`). And a changed disk cleared it, so 100 of 100 objects were lost when the old disk followed an empty one (`StalledHolderIsRefusedIfItsOldDiskFollowedAnEmptyOne`).

**Cost.** In a group with lost objects, a repeated request waits for the proofs after each restart of a holder. The record lasts as long as the lease, so a request is refused
while such a holder is down and one of its groups has a lost object, a retained holder or fewer than 10 synced owners. The lease itself stays, and can be extended. The map has a copy of the record, so a recovery of the monitors restores it (`ArchivedRecordsTest`).

**An old disk under a new lease.** The same test took the lease only after the node had started on an empty disk, and then put the old disk back. The node was no longer declared lost, so nothing recorded its return, and
95 to 97 of 100 objects were lost after the same stall and restarts. Every change of a disk under a lease is now recorded as a return. `StalledHolderIsRefusedIfItWasLeasedToGetItsOldDiskBack`
failed before. The cost above therefore also applies to a swap that is resumed after its node has started on the new disk and stopped again.

**Before feature version 3.** The record is replicated state, which monitors of 0.2.0 would not keep, so it needs feature version 3.
At version 2, the stall lost 100 of 100 objects in one run. Release 0.4 [serves no request there](retired-versions.md), and assumes a return for every lease that may be that old
(`UnrecordedReturnTest`).
