# L139: a null version without a head (open)

**Found by** a model-run tester's random histories, in 1 of 9,440 keys, and then scripted.

**Symptom.** In a suspended bucket, a PUT fails with its commit only on cut-off nodes, and so does a removal of the null version. After the nodes' return and a checkpoint, a GET got 404 while `versionId=null` returned the object,
for 15 and 24 of 100 keys, and for none in three controls. A ListObjectVersions ends that.

**Cause,** by reading. The checkpoint collects the head's tombstone, and `publish_null_version` skips the refresh of an absent head. The fix left to try is to refresh it too.

**A variant that deletes data.** A `NoncurrentDays` rule removed the version that a GET had just returned as current: 17 of 98 and 15 of 95 keys, 2 of 44 without the failed removal, and none if the removal succeeded.
That fix does not cover it. An expiry could skip a version that the head shows, and refresh the head. It was not tried with enabled versioning, and neither case has a test yet.
