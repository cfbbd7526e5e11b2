# L14: a pending conditional write destroyed a saved version, or a void one returned

**Found by** a model-run test of leads from reading the code.

**Symptom.** A gateway died with a proposal that later had 7 pieces. The next `If-Match` PUT committed it, and the key was unreadable. With a
replaced disk that returned, two creations of one key both became visible.

**Cause.** A writer sent another's commit without the stage check. A creation was declared void once the present 12 disks lacked it.

**Fix.** The writer repeats the stage before that commit. If pieces are missing, it stages a copy that links the blob, because owners prove the loss
only of a linked blob. A lost write is cancelled by a copy of its base with a higher tag. A creation now has a guard, so it stays pending instead
of becoming void; see [G3](bug-G3-conditional-writes-fail.md).

**Tests.** `ProposalWithSevenPiecesDoesNotReplaceASavedVersion` and `CommitOnlyOnAReturningDiskAllowsNoSecondCreation`. The model has pieces and
returning disks now. It needs the stage check at seed 91, but not the copy of the base within 100,000 seeds, so that rule is argued.

**Open.** Guards need feature version 3, so the second case remains until `dodeca cluster upgrade`. `UnguardedCreationTest` has the expected failure.

**Cost.** One more round without a sync when a writer completes another's write.
