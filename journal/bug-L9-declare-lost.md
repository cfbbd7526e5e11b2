# L9, T5: nodes that returned after `declare-lost` deleted the last pieces of an object

**Found by** a model-made review, and shown by an independent model-run test of maintenance.

**Symptom.** 3 of an object's 10 holders were declared lost. They returned intact after the rebuild and deleted their shards, so the object
was lost although no disk had failed.

**Cause.** A holder that is declared lost counts as lacking every piece. The new owner skipped the object, and its release dropped the holder.

**Fix.** The owner's heartbeat names the former owners that it still needs: while it has skipped a version, those that are down, and all of them
until it has repeated its proofs after a holder's return. The release keeps these as [retained holders](bug-L2-displaced-holder.md), and
the slot becomes available as before. A return voids the proofs, so the owners fetch the pieces.

**The same mistake elsewhere.** A skip needed no answer from the slot's own previous holder once 5 other slots lacked the piece, and the release then
dropped that holder too. A proof for a version now needs the answer of every former owner of the slot that is up.

**Rejected by reading.** Keeping every former owner while the group has a lost object would keep a drain from ever emptying its node. Letting repairs wait for a
retained holder that is down would let one crashed writer's staged record make a released slot unavailable again.

**Tests.** The three `RetainedHolderTest` cases that call `lose_object_by_declaration` failed before the fix. The simulator's operator again
declares any down node lost, without regard to the damage budget (T5), at feature version 3.

**Cost.** That of L2. `dodeca node remove` of a node that is declared lost still gives up its pieces.
