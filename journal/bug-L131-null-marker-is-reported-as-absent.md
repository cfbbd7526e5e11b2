# L131: a change of the null version gets 404 instead of 405

**Open. Found by** a model-run tester of the fix of L102, which by reading caused it: 3 of 1,160 bursts in a suspended bucket, without a fault.

**Cause.** If a delete marker replaces the null version during a tag or ACL change, `revise_version` returns `kNotFound`, which becomes `NoSuchVersion`. The change has no effect, which is right. The simulation's checker accepts that answer.

**Not built.** `revise_object` could read the version again, and answer for the marker or start anew.

**Test.** `test_null_version_that_becomes_a_marker_is_not_absent` is the expected failure.
