# H110: a node at half speed can miss writes of a saturating ingest

**Open. Found** when a change of message timing made `SaturatingWriterTest.NodesAtHalfSpeedKeepUpAndALeaseIsGranted/SmallObjects` fail. That test passes at its own seed, and fails at 5 of 12 others. It failed at 3 of 12 with that change switched off.

**Suspected cause,** from one trace: a sample of `OwnerWindow` takes 10 to 12 s, and ends after the slow owner's backlog has overflowed. After an abort, `tolerated_cost_` is 0, which turns the early pacing off.

**Test.** None is marked as expected to fail. Any change of timing can make the test above fail, and this bug is then the first suspect.
