# L120: the stage collector withdrew a live version, and an index rebuild freed its pieces

**Found by** a model-run tester on real processes: 1 to 2 of 120 versions were lost in 3 of 3 runs. Two nodes stalled for 135 s during completions, the keys got further versions, and 6 owners rebuilt their indexes after a compaction.

**Cause.** An owner that had only the stage withdrew every write that was not the head, although a noncurrent version is live. The other owners logged that tombstone, and refused it only when they applied it.
After a compaction it precedes the relocated version in the log, so a rebuild refused the version instead. Without a rebuild, the stalled owners lost their pieces until a repair.

**Fix.** In a versioned bucket, a head is withdrawn only if the chosen value proves that it never had an entry: the value lists all of its writes, and not this one.
A commit also replaces a stored withdrawal of its write, because existing logs have such records.

The report proposed to look up the version's key. A stage has no version id, so that needs a new request by write id, whereas the ballot has just read the value.

**Tests.** `VersionCollectionTest.StageOfANoncurrentVersionIsNotWithdrawn` and `WithdrawnVersionTest.CommitReplacesTheWithdrawalOfItsWrite`.

**Cost.** A stage of a versioned name waits for a checkpoint if it was chosen and its version is gone, or if the value has counted over 128 writes.
