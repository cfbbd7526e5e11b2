# G106: with versioning, a contended copy to the same key got 503

**Found by** a model-run tester of the fix of L106, which caused it: 11 of 57 copies by four clients failed, and 7 of 49 beside one client that repeats a PUT. On 0.4.0 none failed, because the copy undid the other write.

**Cause.** Each attempt of `copy_replaceable_version` entered the key's queue anew, and was then late.

**Fix.** All attempts share one `ArrivalOrder`, and wait for their predecessors before they read the source again, as a revision does.

**Test.** `test_concurrent_copies_to_the_same_key_succeed`.

**Cost.** Later writes of the key wait for the copy's second attempt.
