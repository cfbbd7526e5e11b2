# H16: full owners refused to delete objects that they lacked

**Found by** an independent model-run check of clients' histories. With two full owners and one that was down, every DELETE of a recent object got 507.

**Cause.** The quota spares the deletion of a stored key, but each owner asked only its own index. One that had refused the object took the key for an absent one.

**Fix.** After such a refusal, the gateway asks a read quorum for the key. If an owner has a version, it repeats the stage with `is_key_stored`. The commit and the registers
then follow a stored stage. Sparing every deletion was rejected, because deletions of absent keys could then exceed the quota without a bound.

**Test.** `FullClusterTest.DeletesObjectsThatTheFullOwnersHaveRefusedWhileAnotherOwnerIsDown`.

**Cost.** Such a deletion takes up to three more round trips. `PutWriteRequest` has one more field, which 0.2.0 ignores.
