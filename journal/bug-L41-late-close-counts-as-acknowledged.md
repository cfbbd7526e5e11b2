# L41: an upload whose close comes late counts as acknowledged

**Found by** an independent model-run test of clients that close 0 to 4 ms after their last byte, read no response, and reuse their presigned URL.

**Symptom.** One upload was stored, and the further ones were discarded for 15 minutes: in 9 of 12 sequences with a delay of 1 to 4 ms.

**Cause.** A closed upload may replace a recent version only if [hidden metadata](abandoned-writes.md) marks that as unacknowledged. The mark was set before the stage, but the
close was checked again after it. A close between the two left no mark, and cancelled the next upload.

**What is fixed.** One observation decides both. A presigned upload on a new connection waits 10 ms for it. A later close cancels only if the key was
written after the upload's arrival. Two runs of the same test on a busy machine then lost uploads in 0 and 2 of 16 sequences, both behind HAProxy.

A client whose close was once later than the wait, and then earlier, still lost its further uploads. So the mark is now set after the stage, from the last observation before the commit.

**What remains, as a limit.** A close after that looks like the close of a client that has read its response: a proxy hides the difference. The gateway must then either discard the next closed upload or let an abandoned one undo an acknowledged write.

| Option | Why not |
|---|---|
| Let an upload replace any earlier one of its URL | An abandoned upload undid 8 of 8 acknowledged ones that way |
| Add the mark after the commit, as a revision | A tag revision would discard a concurrent PutObjectTagging, and a metadata revision changes the date |
| Record a close during the commit at the monitors | A second mechanism, which gains only the duration of the commit |

**Tests.** `ClosedUploadTest.IsStoredThroughAReusedUrlIfItsCloseFollowsAfterADelay` and `WithAPromptCloseReplacesOneWithALateClose`. `ThatClosesAfterItsResponseCountsAsAcknowledged` has the limit.
