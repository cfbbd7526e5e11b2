# L19: a refused DeleteObjects looked like a success

**Found by** an independent model-run test of the clients. Without a monitor majority, fsspec's `rm()` returned normally and deleted nothing.

**Cause.** The response was 200 with an error for each key. S3 permits that, but fsspec ignores such errors, and SDKs do not retry them.

**Fix.** A cluster error for any key is the error of the whole request. Failing it only if no key was deleted would have left the same
false success for a partial failure. Errors that a repetition cannot change, such as `AccessDenied`, remain errors of their keys.

**Test.** `BucketTest.ClusterErrorFailsTheWholeBatchDeletion`.

**Cost.** After such a failure, only the access log says which keys were deleted.
