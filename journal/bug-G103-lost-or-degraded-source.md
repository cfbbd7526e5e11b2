# G103: a copy needed 10 owners of its source, and a lost version blocked other requests

**Found by** model-run testers of large objects and of versions, on the real programs.

## The copy (fixed)

**Symptom.** With 3 owners of its source down, a CopyObject of 32 MiB got 503, although a GET of the source and a PUT of the destination succeeded.

**Cause.** The tail of a linked copy is a write in the group of its source. The copy fell back to the bytes only if the blobs had been freed.

**Fix.** Every failure to link a tail leads to that fallback, because no head exists yet. A tail that took effect anyway is released like any other.

**Test.** `CopyFallbackTest`, and the tester's script.

**Cost.** Such a copy first waits for the failure of the link. Above 5 GiB there is no fallback, so it still gets 503.

## The lost version (fixed)

**Symptom.** With 5 corrupt pieces of a version, the removal of the version above it gets 503, and then so does ListObjectVersions. Its tags, retention and legal hold cannot be changed.

**Cause.** A link and a revision are new records that link the version's blobs, and an owner accepts those only with its pieces. That rule is what refuses a link to freed blobs.

**Fix.** An owner whose repair finds the blob lost reports its pieces as present, if the record is a link or a revision and the owner has that version with the same blobs. A freed blob has no such version.
Every round that counts owners with pieces gets this through one handler, and no message changes.

| Option, all by reading | Outcome |
|---|---|
| The gateway ignores a lost blob for these commands, because their ballot checks that the version exists | Rejected. The recovery of another's ballot stages a copy without that check, and the copy of a re-encoding could then replace an intact version with a freed blob |
| The listing ignores a failed refresh | Rejected. The head would still show a removed version, and the hold could not be released |
| The owner looks up the version | Chosen |

**Tests.** `LostVersionChangeTest`, for a numbered and a null version, replaces the expected failure. It also checks that the version is readable when its pieces return, and that a restore makes no new version of it. The tester's script passes.

**Cost.** Such a change takes one more request per incomplete owner, in the stage and in the commit. In a bucket without versioning, a tag change of a lost object still gets 503, and blocks nothing else.

A model-run reviewer saw `OBJECTS_LOST` vanish from the status after such changes, until its next poll 10 s later. By reading, the new record waits for the 10 s that confirm any loss. That is not fixed.
