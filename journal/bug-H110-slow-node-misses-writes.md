# H110: a node at half speed can miss writes of a saturating ingest

**Fixed. Found** when a change of message timing made `SaturatingWriterTest.NodesAtHalfSpeedKeepUpAndALeaseIsGranted/SmallObjects` fail. That test passed at its own seed, and failed at 5 of 12 others.

A trace of `OwnerWindow` showed that the gateway left the slow owners out of writes at all of 10 seeds. The test failed only if that happened shortly before its check.

| Cause | Fix |
|---|---|
| The start of the load raised every owner's latency in one step, but the average of the rounds had only the last, fast commits. So the slow owner counted as faulty, the leader confirmed that from its long syncs, and no writer waited for it | A step is a fault only if it also exceeds 4 times the slowest quorum since the owner's previous reply |
| After an abort of the pacing, the next sample could not end early. It took 10 s, and the owner overflowed meanwhile | Every sample of an owner that keeps pace ends before its overflow |

We had suspected only the second cause. The first one showed in three of the four traces that we read.

**Result.** With 8 KiB objects, 20 of 20 seeds pass, and none leaves an owner out of a write. With 4 MiB objects, 15 of 15 pass, and 2 still leave one out briefly. The two fixes were not run separately.

**Tests.** `OwnerWindowTest.LatencyStepOfAllOwnersIsNoFault` and `PacingResumesBeforeAnOverflowAfterAnAbort` fail without them.

**Cost.** A fault that begins together with a burst of writes, and that costs less than a factor of 4, now slows the writers like a slow disk.
