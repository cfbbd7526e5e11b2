# L109: after a gateway's crash, a version had two sets of tags or ACLs

**Found by** two model-run testers. After a crash during such changes, about 100 of 160 objects showed the new state with a `versionId` and the old one without, for good. One read as `private` while an anonymous GET succeeded.

**Cause.** A revision and its link are two commits, and only the writer sent the second. A read finished an interrupted removal, but no interrupted revision.

**Fix.** A revision counts as done only once the head cannot show its version without it. `ObjectClient` applies that to every read that returns a revision of a version key, so no caller can omit it:

1. If the head shows the revision, or a later version that still exists, the read returns.
2. If the head is something else, the read waits for a ballot that may still link the earlier state.
3. If the head shows the earlier state, the read refreshes it. Without a write quorum or space it returns that state instead, which is right because no read has returned the revision yet.

A removal or change that a lock or a condition refuses also reveals the revision, and reads the version again.

At first, step 1 accepted only an unconditional write as the later version. A model-run reviewer showed that an abandoned ballot of the name then made such reads need 10 owners;
see `EightOwnersReadARevisedVersionBelowAnInterruptedBallot`.

| Option | Why not |
|---|---|
| Mark a revision once its refresh has ended | A third commit and a new field, and the splits that exist already have no mark to lack |
| The owners refresh the head when they find an old stage | The reads disagree for the minutes until then |
| Always answer from the head | A lock that refuses a removal would stay invisible |

**Tests.** `StaleHeadTest.HeadShowsEachRevisionThatAReadOfTheVersionHasReturned` and `EightOwnersShowAVersionAsItsHeadDoes` crash the gateway at each step.

**Cost,** counted in read rounds, only for a read by `versionId` of a version that was revised: 1 more if it is the latest, 2 below another version, and 5 or more during an unfinished change of the head. A refusal takes one more read.

## A 404 without the headers of its delete marker

Known from reading. A GET or HEAD read the head a second time for those headers, and sent a plain 404 if the marker was removed by then, or if that read failed.
It now reads the object again, or returns the error. `test_absent_object_names_its_delete_marker_during_removals` fails with release 0.4.0.
