# L106: with versioning, a copy to the same key undid a concurrent PUT

**Found by** two model-run testers. A PUT and a metadata change by CopyObject overlapped, and both got 200. The key then had the old bytes in 109 to 151 of 300 races.
In a suspended bucket, no version kept those of the PUT.

**Cause.** Once a bucket had versioning, such a copy was a read and then an unconditional write. That is right only for a source that no write of the key can change.

**Fix.** A copy of the latest version links its blobs in a conditional write: the head must still have the history id and the metadata that the copy has read. Otherwise it reads again, up to 32 times.
It now also keeps the ETag and the parts of a small multipart object, as it does without versioning.

**The same mistake elsewhere.** A copy of `?versionId=null` to its key in a suspended bucket undid a PUT too. It reads the head before its source, and is conditional on that head.
A copy of a numbered version stays unconditional. A condition sees no delete marker, so a copy of the null version does not notice that one marker has replaced another.

A model-run reviewer found two faults of this fix. A repeated completion returned the id of such a copy, which kept the upload's id; it now has another, and so has a version that `bucket restore` adds (`test_version_copies.py`).
And each attempt joins the key's queue anew, so a loop of PUTs can overtake it until it gets 503: 5 of 30 copies beside one such loop. That is open.

**Test.** `test_copy_to_the_same_key_undoes_no_concurrent_write`, whose three cases fail with release 0.4.0. The testers' runs now undo 0 of 700 PUTs.

**Cost.** A ballot per such copy, which no longer rewrites up to 32 MiB.
