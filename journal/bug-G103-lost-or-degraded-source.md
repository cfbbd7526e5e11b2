# G103: a copy needed 10 owners of its source, and a lost version blocks other requests

**Found by** model-run testers of large objects and of versions, on the real programs.

## The copy (fixed)

**Symptom.** With 3 owners of its source down, a CopyObject of 32 MiB got 503, although a GET of the source and a PUT of the destination succeeded.

**Cause.** The tail of a linked copy is a write in the group of its source. The copy fell back to the bytes only if the blobs had been freed.

**Fix.** Every failure to link a tail leads to that fallback, because no head exists yet. A tail that took effect anyway is released like any other.

**Test.** `CopyFallbackTest`, and the tester's script.

**Cost.** Such a copy first waits for the failure of the link. Above 5 GiB there is no fallback, so it still gets 503.

## The lost version (open)

**Symptom.** With 5 corrupt pieces of a version, the removal of the version above it gets 503, and then so does ListObjectVersions. Its tags, retention and legal hold cannot be changed.

**Cause.** A link and a revision are new records that link the version's blobs, and an owner accepts those only with its pieces. That rule is what refuses a link to freed blobs.

**Not attempted.** A fix must tell a lost blob from a freed one in the stage, the commit, the recovery of a ballot and the write-back of a read, which all count only owners with pieces.
Removing the lost version by its id repairs the head, unless it is locked.

**Test.** `LostVersionBlocksNoOtherChange` is an expected failure.
