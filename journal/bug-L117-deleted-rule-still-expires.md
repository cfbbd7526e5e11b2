# L117: a deleted lifecycle rule still deleted objects

**Found by** a model-run tester, who paused or killed a node during a pass.

**How it showed.** DeleteBucketLifecycle succeeded, and a GET showed an object. It vanished when the node resumed, or after a crash, when a later tag change finished the pending deletion.

**Cause.** The node checked the rule against its own map before its proposal. A change of the rules was ordered with nothing.

**Fix.** A deletion confirms the rules with the leader after its stage. A change of the rules finishes or voids the staged expiries of all groups before it succeeds. That includes the aborts of uploads.
See [expiry-order.md](expiry-order.md). It needs feature version 5.

**Tests.** `ExpiryRaceTest.ObjectStaysAfterTheDeletionOfItsRule`, and the same for a version and an upload.

**Cost.** One call to the leader for each deletion, which the deletions of a node share, and two more durable rounds for each abort. A change of the rules sends 8 requests for each group, 64 groups at a time.
It gets 503 while a group has fewer than 8 owners, although the rules have then changed.

## Full owners

If they refused the ballot of an abort, the node confirmed the rules and closed the upload without one, so a stall between those steps still aborted it late. A client's abort had the same fallback, and could
succeed beside a completion ([L37](bug-L37-completion-commits-a-replaced-part.md), [L24](bug-L24-rejection-beside-an-unfinished-completion.md)).

**Fix.** Owners admit every ballot like a deletion, through the existing flag `is_key_stored`, and both fallbacks are deleted. A ballot follows an admitted stage, or closes an upload or another ballot, so this admits no new data.

**Tests.** `AbortTest.RunsItsBallotOnOwnersThatRefuseNewKeys` and `LeavesTheUploadOpenIfTheOwnersRefuseItsBallot` replace the two tests of the fallback.

**Cost, by reading.** On full owners, an abort keeps two registers in the margin of deletions until a checkpoint, like a conditional DELETE ([H1](bug-H1-full-cluster.md)). It gets 507 once that margin is spent.
