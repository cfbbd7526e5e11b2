# U4: a copy to the same key got 412 beside a DELETE

**Found by** an independent model-run test of request histories, without a fault: 189 of 200 races. No release had it.

**Symptom.** `x-amz-copy-source-if-unmodified-since` with the object's own date failed, although no later version had existed.

**Cause.** The fix of [U4](bug-U4-dates-of-overlapping-writes.md) wrote the present time into the revision's base, so that the stage proposes it. If the
base was then superseded, the condition was evaluated against that changed record.

**Fix.** Only a copy for the stage gets the time.

**Test.** `RevisionTest.ConditionSeesTheDateOfItsBaseDuringADeletion`.

**Cost.** None.
