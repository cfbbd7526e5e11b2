# L102: a tag, ACL or metadata change got 200 and had no effect

**Found by** two model-run testers, on real processes.

**Symptom.** After a gateway's crash, 33 to 44 of 192 changes got 200, and the object kept the tags, public ACL or metadata of the interrupted request.
Without a fault, lifecycle deleted 11 to 35 of about 550 objects whose renewal had got 200.

**Causes.**

1. A revision succeeded without an entry in three cases: its base was superseded, a concurrent tag change was saved, or its version was removed. It counted as having
   directly preceded that write. That is wrong if the write arrived earlier, or had a condition that the revision would have falsified.
2. With versioning, the revision is chosen in the version key's Paxos instance, and a deletion checks the head's tags in that of the name.

**Fix.** A revision succeeds only by its own entry. It starts again on the new base, whose attributes the request's conditions and authorization see, or returns 404.
The two instances settle each other, as they did for the removal of the null version ([L44](bug-L44-removal-of-the-null-version.md)), and a revision without a version id reads the head in its ballot.
Reading the head only after the refresh would need no preemption, but cannot tell whether the deletion came first, and the change would already be stored.

**Tests.** `RevisionOrderTest`, for all three kinds of bucket; `ReplacedObjectTest`; `TagChangeIsAuthorizedForTheVersionThatItFollows`. `AbandonedWriteTest` had the scenario, but took its
expected value from a read. It now expects the acknowledged one. Five tests asserted the success without an effect, and now assert the effect or the 404.

**Cost.** Concurrent tag changes of one key no longer share a revision, so each needs a ballot. [L6](bug-L6-revisions-undo-each-other.md) measured 168 instead of 8,683 responses in 15 s for that.
With versioning, a conditional write and a revision without a version id each have about five more read rounds (counted). A copy to the same key that names a checksum algorithm gets 503 if other bytes replace the object meanwhile.

**Also found.** Two random seeds then left a withdrawal uncollected. A withdrawal under the key of the null version counted as a removal, which stays while the head has that version.
`RejectedChangeOfAVersionFromBeforeTheVersioningLeavesNoRecord` shows it.
