# G20: an interrupted tag change kept the space of a replaced object

**Found by** an independent model-run test of the clients, once, with 73 GiB.

**Symptom.** A gateway was killed during tag changes of 10 objects of 16 MiB, which were then overwritten. 45 s later, 241 MiB of raw space were live. Without the kill, 485 KiB were.

**Cause.** The stage of a revision links the blobs, and has no tag that a saved version could supersede. Only a checkpoint removed it, after 6 to 12 hours and with all 12 owners.

| Option | Outcome |
|---|---|
| Remove each stage that has the blobs of a removed version | By reading: a second completion or the copy of a cancellation looks the same, and can still become the latest version |
| Add the base to the record | It changes the log, the index and the messages |
| Put 32 bits of the base's write id into the revision's | Chosen |
| Also refuse such a stage in a pull | By reading: an owner that never had the base cannot find the stage by its key, so the hashes would differ until a checkpoint |

**Fix.** `make_linking_write_id`, from feature version 3, and `query_obsolete_stages`. A revision is only committed with the content tag of its base, so it is garbage once another content is saved.
The case above now leaves 512 KiB live. With a killed node and deletions it leaves 410 KiB, and with 2 owners down for 40 s from the overwrite, 457 KiB.

**Tests.** `InterruptedRevisionTest` and `ObsoleteStagesTest`.

**Cost.** Two revisions of one object that begin in the same microsecond differ in 32 random bits instead of 64. Each stored version takes one more lookup of a row that it has already loaded.

**Limits.** With 2 owners that were down during the overwrite and returned at once, 241 MiB stayed live. By reading, they pull the stage from each other, and the
others decode its blobs from the blocks that they retain for 30 s. The staged copy of a renewal, and a stage that arrives after the overwrite, also still wait for a checkpoint if their gateway dies.

In the simulator, 7 of 11 pairs of owners that missed a deletion left its pieces live. We first built no fix: once the base is gone, an owner
cannot tell this stage from that of a completion, or of a revision whose base it has not pulled yet, and dropping one of those can lose pieces of a saved object.

## Regression of the first fix

An independent model-run test paused a gateway after the proposal of a tag change, replaced the object and fenced the group. The gateway staged the removed revision again,
and did not withdraw it because of the proposal, so the owners decoded its blobs again. We had seen this path and wrongly taken it for negligible.
A proposed revision is now withdrawn too once other content is saved above it: `DeletionFreesThePiecesAfterAPauseAtAnyStepAndAFence`.

The same test found an older leak: the withdrawal was sent once, so a fence lost it. With 12 to 16 leases, 4 to 10 of 253 replaced objects stayed live. It now continues through fences
until 8 owners have it, which left none in one run, and costs a rejected revision or completion one durable round. The test is `WithdrawalTest`.

That test also saw 503 for tag changes whose gateway was paused while 2 owners were down. It is no regression: with a pause of over 6 s, 27 of 192 got it before this fix, and 28 of 192
after it without any overwrite. By reading, the pause counts toward the 5 s for which a round waits for a silent owner. That is [G22](bug-G22-timeouts-include-a-gateway-pause.md).

## A ballot ends every old linking stage

This closes the limits above, and those of [G21](bug-G21-failed-completion-keeps-space.md).

| Option | Outcome, by reading |
|---|---|
| An owner drops a stage whose origin is gone | A stage does not name its upload's key, and an absent key has no version that supersedes a withdrawal. A tombstone written outside a ballot could make a doubtful write pending |
| The failed writer withdraws its stage later | It does not cover a dead gateway, or a stage that a pull spreads again |
| Gateways ask the nodes for old stages | It needs a new request, and polling in an idle cluster |
| Owners scan their garbage writes | One lookup for every tombstone of the last 6 to 12 hours |
| The value holds the highest void id | It voids live writes of gateways with slower clocks |
| Owners remember the linking stages that they store, and run a ballot that lists one as void | Chosen. The node now depends on `object/` |

A withdrawal has the id of its write, so a paused writer must never commit that id afterwards: the list in the value stops it. The delay is 2 minutes, so that
most completions that wait for a repair finish first. A slower one stages again, and keeps the repair's progress.

A rejected conditional write is withdrawn too, by its gateway and after its response. That costs one read and one durable round per write that loses after its stage.

**Tests.** The former expected failures `DeletionThatTwoOwnersMissFreesThePieces` and `AbortFreesThePiecesAfterAFailedCompletion`, which now wait up to 4 minutes,
`TenOwnersFreeThePartsOfAFailedCompletionAfterAnotherOne`, `CompletionThatOutlastsItsStageKeepsItsObject` and `RejectedWriteTest`.

The fourth of these also showed that a proposer which was paused within a read backed off for up to the length of that pause. `BallotPacer` now bounds it.

The random runs seldom last 2 minutes, so we ran 200 seeds once with a delay of 40 ms. Owners ran 17,256 such ballots, and 1,015 void writes were refused. No check of
safety failed. 33 seeds ended before their history checks, because a final completion was too slow for that delay or for `max_write_duration`.
Without the void list, the scripted test fails only on its count of refusals: the owners had removed the withdrawal, so the late commit linked the parts again.
That an owner which still stores the withdrawal would acknowledge that commit is argued, not shown.

**Limits.** More than 128 void writes of one key leave the stage to a checkpoint.

A restart of all owners did too, because their lists are in memory. A start now scans the garbage writes once, at 1,280 lookups per second. `DeletionFreesThePiecesAfterARestartOfAllOwners` failed without that.
