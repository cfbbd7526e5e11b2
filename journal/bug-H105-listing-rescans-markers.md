# H105: each page of ListObjectVersions scanned all later delete markers

**Fixed. Found by** a model-run tester of versions and a model-run review of the design, on 0.4.0.

**Symptom.** After a mass deletion in a versioned bucket, the first page took 0.05 s with 5,000 deleted keys and 1.3 s with 160,000. The last page always took 0.02 s. So a whole listing, and `bucket restore`, were quadratic.

**Cause.** Each pass of `version_listing.cc` first lists the heads until it has a page of live objects. The owners report every marker that no "saved" notice has followed, and the gateway asked for more until it found a live key.

**Fix.** In that listing a delete marker counts as an entry, and so does a common prefix that has only markers. Each of them has a row among the versions, so the pass still fills its page.
Only the gateway changes. With 60,000 markers, the first page now takes 0.025 s and the last 0.023 s.

**What remains.** With a delimiter, the listing of the heads passes all markers of each common prefix on its page, because a later key of it may be live. That is linear over a whole listing.

**Options, not built.** Ending the heads at the last name of the versions' page reverses the order of the two listings, on which their consistency rests.
Counting every tombstone would make a small page take one pass for each few deleted keys of an unversioned bucket.

**Test.** `PageDoesNotScanTheLaterDeleteMarkers` compares the bytes that the first page and a late one send, with and without a delimiter. Without the fix they differ by factors of 6 and 4.
It replaces an expected failure that compared CPU times.
