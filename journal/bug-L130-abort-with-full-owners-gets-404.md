# L130: an abort that has taken effect gets `NoSuchUpload`

**Found by** the simulation's seed 84, once other changes had moved its schedule. The code was the same in 0.4.0.

**How it showed.** A file system filled while the only abort of an upload ran. The upload was closed, and the abort got `NoSuchUpload`, which a client takes for a completion by somebody else.

**Cause.** Some owners stored the abort's proposal, and the others refused it for lack of space. A part's upload finished that proposal. The abort's fallback, a plain deletion, then found the upload closed.

**Fix.** At first, the fallback succeeded if the upload's tombstone was that of an abort. The fallback is now [deleted](bug-L117-deleted-rule-still-expires.md#full-owners), so such an abort gets 507.

**Test.** `AbortTest.LeavesTheUploadOpenIfTheOwnersRefuseItsBallot`.
