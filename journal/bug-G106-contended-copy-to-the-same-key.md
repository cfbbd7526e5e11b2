# G106: with versioning, a contended copy to the same key gets 503

**Open. Found by** a model-run tester of the fix of L106, which caused it: 11 of 57 copies by four clients failed, and 7 of 49 beside one client that repeats a PUT. On 0.4.0 none failed, because the copy undid the other write. So the fix stays.

**Suspected cause.** Each attempt of `copy_replaceable_version` enters the key's queue anew, and is then late.

**Not built.** One `ArrivalOrder` for all attempts, as in `write_revision`. The attempts are in the S3 layer, which has no access to it yet.

**Test.** `test_concurrent_copies_to_the_same_key_succeed` is the expected failure.
