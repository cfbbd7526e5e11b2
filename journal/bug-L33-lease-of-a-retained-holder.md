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

**Still open.** A lease that a node got while it was declared lost stays valid if the node returns. A swap right after such a return lost 56 and 60 of 100 objects that it could have restored.
A repeated request should wait for the restoration, but a granted lease has no barrier; no fix was tried. `RepeatedRequestOfANodeThatReturnedUnderItsLeaseLosesNoObject` is the expected failure.
