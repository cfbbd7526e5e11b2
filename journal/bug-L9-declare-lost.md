# L9, T5: nodes that returned after `declare-lost` deleted the last pieces of an object

**Found by** a model-made review, and shown by an independent model-run test of maintenance.

**Symptom.** 3 of an object's 10 holders were declared lost. They returned intact after the rebuild and deleted their shards, so the object
was lost although no disk had failed.

**Cause.** A holder that is declared lost counts as lacking every piece. The new owner skipped the object, and its release dropped the holder.

**Fix.** While the owner has skipped a version, its heartbeat names the slot's former owners as needed. The release keeps these as
[retained holders](bug-L2-displaced-holder.md), and the slot becomes available as before. A return voids the proofs, so the owners fetch the pieces.

**A failed attempt.** The first fix dropped a holder that had answered that it lacks the piece, so that a lost object could not keep a drain from emptying its node.
[That lost data](bug-drain-during-read-errors.md).

**Rejected by reading.** Letting repairs wait for a retained holder that is down would let one crashed writer's staged record make a released slot
unavailable again.

**Tests.** The three `RetainedHolderTest` cases in which such a node returns failed before the fix. The simulator's operator again
declares any down node lost, without regard to the damage budget (T5), at feature version 3. The other two parts of T5 needed no
change of the product: `CatchUpOnACongestedDiskFinishesAndFailsNoClient` covers a congested disk again, and the manual gives the throttle of the week of 15 swaps.

**Cost.** That of L2. `dodeca node remove` of a node that is declared lost still gives up its pieces.
