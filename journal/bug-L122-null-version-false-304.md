# L122: `GET ?versionId=null` answered 304 for the date of a replaced null version

**Found by** a model-run tester, in 10 of 10 runs without a fault: two PUTs within one second in a suspended bucket, a tag change, and `If-Modified-Since` with the first date.

**Cause.** A revision of a version dropped its superseded date, since a version id names one content. The id `null` does not.

**Fix.** A revision of the null version keeps the date, and so does the copy that cancels a revision. A ballot fixes that record, so all owners have the same date without a merge.
Counting an equal date as modified was rejected, because the null version would never get 304 for its own date.

**Left.** Revisions that 0.4.0 has written have no such date until the next PUT.

**Test.** `test_tagged_null_version_is_modified_since_the_date_of_the_one_it_replaced`.

**Cost.** The date's bytes in such a revision.
