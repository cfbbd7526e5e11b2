# L18: an isolated gateway confirmed a deleted bucket

**Found by** an independent model-run test of the clients. CreateBucket and HeadBucket returned 200 on the minority side for a bucket
that the majority had deleted.

**Cause.** `pass_deletion_fence` ignored the failure of its quorum read. GetBucketLocation, GetBucketVersioning and a listing of 0 keys
passed no fence at all.

**Fix.** All of them need a read quorum or else a monitor majority, and return 503 without both.

**Test.** `BucketTest.IsolatedGatewayConfirmsNoBucket`.

**Cost.** One quorum read for each of those three operations.
