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

**Feature version 2.** Guards first needed version 3: a gateway of release 0.2 whose proposal was void would take another's guard for its successor, and
answer 200. By reading, it does so only while the chosen acceptance names its write. So at version 2 a creation first gets the acceptance chosen, without
a void write, and then writes its guard. `FeatureVersion2CreationTest` covers the guard; no test runs that race with a real gateway of release 0.2.
A creation that such a gateway has proposed has no guard, and keeps the second case.

**Seed 51001242.** In this seed, a write failed on a healthy quorum with "a checkpoint has passed its proposal". Only a creation without a guard can get
that error, because it cannot tell a void proposal from one that a collected tombstone has superseded. The seed fails on the commit before the guards of feature
version 2, and passes after it. Any change shifts a seed's schedule, so `FeatureVersion2CreationTest.CheckpointAtAnyStepDoesNotFailTheWrite` is the test.

**Cost.** One more round without a sync when a writer completes another's write. At feature version 2, a creation has seven durable rounds instead of four.
