# H17: blocks that were about to leave the flash made a node full

**Found by** a model-made review of why `FastDirectoryTest.FullDirectoriesKeepTheirQuotasAndRecoverAfterDeletions` broke after unrelated changes of timing.

**Symptom.** The test failed with 19 of 24 seeds. After half of the objects were deleted, a write lacked a few KB in the fast directory, and the store freed nothing.

**Cause.** Since [H1](bug-H1-full-cluster.md), clients leave room for a copy of the index, so the test's records and index left about as much as its largest write.
The admission counted blocks like records, although they move to the hard disk. They move only once their segment is sealed, which takes the further write that was refused.

**Fix.** If a fast directory has nothing left to move, the limit for blocks applies only to its sealed segments, its index and its queue. With the open segment and the new record, half of the reserve must stay free.
The test is unchanged, and passes with all 24 seeds. Lowering the index's margin was rejected by reading, because deletions need it.

**Test.** `FastDirectoryTest.BlocksOfTheOpenSegmentDoNotFillTheFastDirectory`. With every tenth object large, 311 objects fitted before and 404 to 408 now, against 401 to 429 small ones.

**Cost.** Clients can take one segment and one record of the flash's reserve.
