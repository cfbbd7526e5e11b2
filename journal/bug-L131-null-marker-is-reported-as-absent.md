# L131: a change of the null version got 404 instead of 405

**Found by** a model-run tester of the fix of L102, which by reading caused it: 3 of 1,160 bursts in a suspended bucket, without a fault.

**Cause.** If a delete marker replaced the null version during a tag or ACL change, `revise_version` returned `kNotFound`, which became `NoSuchVersion`. The simulation's checker accepted that answer.

**Fix.** It returns the marker, for which `revise_object` answers 405. Reading the version again would have needed a loop, and would have left the checker unable to tell the two outcomes apart. It now requires the marker.

**The same mistake elsewhere.** A change without a version id, and the source of a copy, got a 404 without the marker's headers if the key was written again before the read of that marker. Both now start again, as a GET does.

**Test.** `test_null_version_that_becomes_a_marker_is_not_absent`.

**The new loop had no bound.** A model-run review found that a tag change never ended if the head showed a null version that a marker had replaced, which a gateway's crash could cause ([L101](bug-L101-failed-write-replaces-a-later-one.md)).
It now gets 503 after 32 attempts. The bound has no test of its own; the review's script checked it.
