# G7: a revision beside a DELETE kept the deleted object's space

**Found by** an independent model-run test of the object layer.

**Symptom.** A DELETE arrived while a copy to the same key was hashing. All 12 owners decoded the deleted object again and kept it until a checkpoint.

**Cause.** The stage of the revision linked and repaired the blobs before it looked for a later write, and nothing removed that stage.

**Fix.** A revision reads the key again before its stage, and requests no repair from an owner that has a later write. A rejected revision or
completion is committed as a tombstone with the lowest tag, which the saved version removes. That needs no new message.

A second test found that the refused revision of a lost object kept its group unavailable after the object was deleted. So every failed revision
without a proposal is withdrawn.

**Tests.** `RefusedRevisionTest`, `OverlappingDeletionFreesThePieces`, and `ConcurrentCompletionsAgreeOnOneObject` for the losing completion.

**Cost.** One read per revision, and one message per owner after a rejection.

## A stage that one owner keeps

An independent model-run test once saw an overwritten object of 10,000 parts count as live for 2 minutes, after concurrent tag changes. In the simulator, 16 such changes
kept no space without a fault or with a paused owner, and kept it on all 12 owners if one was killed meanwhile (4 runs each). By reading, that owner misses the
withdrawal, and the others pull its stage. This is the documented case of a staged write, which a checkpoint frees. An owner could not drop it earlier, because a stage did not name its base.
The large case was not repeated. [G20](bug-G20-interrupted-revision-keeps-space.md) has the fix.
