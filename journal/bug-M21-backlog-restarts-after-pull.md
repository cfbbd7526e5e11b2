# M21: a full node counted as available for 5 s although it lacked a piece

**Found by** seed 125 of the cluster simulation, after an unrelated change had altered its schedule.

**Symptom.** A full node had missed a write and reported its slot as incomplete. When it had reclaimed some space, the status counted the slot again for 5 s,
although the piece was still missing.

**Cause.** Missing records and missing pieces have separate timers, each of which tolerates 5 s. The space sufficed for the record, which ended the first timer and only began the second.

**Fix.** If the records were overdue and pieces are missing after the pull, the second timer continues the first.

**Tests.** `ShardBacklogTest.StaysOverdueUntilThePiecesOfPulledRecordsArrive`. The seed failed without the fix, and passed with it on the same schedule.

**Cost.** None.
