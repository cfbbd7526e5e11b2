# L123: a removal of the null version beside PutBucketVersioning added a delete marker

**Found by** a model-run tester's random checker. Of 600 null versions that a DeleteObjects reported as deleted, 216 to 600 stayed readable.

**Cause.** Without versioning, `versionId=null` selects the object itself. The deletion took its label from a later map, which made it a marker.

**Fix.** `Requester::check_label` runs without a suspension before the label. For such a deletion it fails once the bucket has versioning, and the deletion starts again with the null version's key.
So does one whose condition has failed by then. A read has the same window, and gets 503 unless it has found the null version.

| Option | Why not |
|---|---|
| Commit the tombstone without a label | It would hide acknowledged numbered versions until its refresh, and pass an object lock |
| Check in `check_cancellation` or in a condition | The write is suspended between those and its label, and a condition costs every such deletion a ballot |

**Test.** `test_removal_of_null_versions_adds_no_marker_once_versioning_is_enabled`. The check of reads has no test.

**Cost.** A deletion in flight at the enabling leaves a stage until a checkpoint, and runs again.
