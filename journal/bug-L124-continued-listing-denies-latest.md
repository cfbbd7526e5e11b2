# L124: a later page of ListObjectVersions showed the current version as not latest

**Found by** a model-run tester, in 5 of 5 runs without a fault: page 1 ended at a delete marker, the client removed it, and page 2 had the version below with `IsLatest=false`.
A tool that removes noncurrent versions would have removed the current one.

**Cause.** The listing assumed that the version at which it continues still exists.

**Fix.** The first entry of a continued name is compared with the head, unless the page already has an entry of that name. If they match, the head is refreshed as for any latest entry.

**Consequence.** A tool that removes delete markers while it pages now sees the uncovered version as the current one, which it is. This was not compared with AWS.

**Test.** `VersionListingTest.LaterPageShowsTheLatestVersionAfterARemoval`.

**Cost.** One quorum read for a page that begins within a name.
