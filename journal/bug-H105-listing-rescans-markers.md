# H105: each page of ListObjectVersions scans all later delete markers

**Open. Found by** a model-run tester of versions and a model-run review of the design, on 0.4.0.

**Symptom.** After a mass deletion in a versioned bucket, the first page takes 0.05 s with 5,000 deleted keys and 1.3 s with 160,000. The last page always takes 0.02 s. So a whole listing, and `bucket restore`, are quadratic.

**Suspected cause.** Each pass of `version_listing.cc` first lists the heads until it has a page of live objects, and the owners skip markers.

**Proposed, not tried.** Report markers in the listing of the heads, or end it at the last name of the versions' page.

**Test.** `test_page_of_versions_does_not_scan_later_markers` is an expected failure. It compares the nodes' CPU time for the first and the last page.
