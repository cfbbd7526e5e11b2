# L101: a failed or interrupted PUT replaced a later write

**Found by** three model-run testers, on real processes. It extends [L39](bug-L39-commit-in-transit.md).

## A rename

**Symptom.** A PUT failed while its gateway and one node were cut off. A CopyObject of 32 MiB to that key succeeded, and its source was deleted. After the heal, the key had the failed PUT: 5 of 5 runs.

**Cause.** The head of a linked copy always took the tag directly after its base, below the proposal of the failed PUT.

**Fix.** Without a condition it keeps the tag from its stage, as a completion does. An owner of 0.4 would refuse such a commit as overtaken although Paxos has chosen it, so this needs feature version 5. It costs no round.

**Test.** `UnreachableCommitTest.DoesNotReplaceALaterLinkedCopy`.

## Clocks, restarts and partial commits

| Trigger, and acknowledged writes lost | Cause | Fix | `DelayedWriteTest` |
|---|---|---|---|
| The key's tag is ahead of both clocks: 63 of 544 | A write committed above its proposal | [Tickets](tickets.md) | `CommitInTransitDoesNotUndoALaterPutOfAKeyWhoseTagIsAhead` |
| Skew, and other keys evict the history: 40 of 40 | Dates decided | Lost memory refuses | `IsRefusedByOwnersThatHaveRestartedUnlessTheKeyIsOld` |
| An owner restarts: 20 of 256 | It had forgotten the overtaking, and the repeated commit asked nobody | The repeated stage needs 7 proofs | `CommitThatAFenceRepeatsDoesNotUndoALaterConditionalWrite` |
| A version is added and removed: 15 of 256 | Its commit erased the stalled write | A removable version erases nothing | `CommitInTransitDoesNotPassAConditionalWriteAfterARemovedVersion` |
| The commit is on one reachable owner: 15 of 448 | The ballot reads 8 owners | The overtaking write asks all, and writes it back | `CommitOnOneReachableOwnerDoesNotUndoALaterConditionalWrite` |
| A gateway is only cut off: 3 of 416 after the fixes above | By reading: two owners got the stage after the heal, and so had overtaken nothing | Owners refuse each commit below the overtaking ticket | `StageAndCommitInTransitDoNotUndoALaterConditionalWrite` |

A second tester found the last row independently, before its fix: with syncs of 40 ms, a gateway's partition lost 16 of 160 conditional PUTs, and 13 on 0.4.0. After the fix, three variants of that script lost 0 of 480.

## A commit on unreachable owners

**Cause.** A conditional write or revision took a tag below a commit that it could not see, and the refusals above were in the memory of the other owners.

**Fix.** A [rebase](rebase.md), from feature version 5. It replaces the last two fixes of the table: the write-back of a partial commit, and the refusal of each lower commit.

**Tests.** `UnreachableCommitTest`, for each kind of bucket; its conditional PUT was the expected failure. The random histories no longer exempt a failed write.

## Open

With versioning enabled, the id of a failed write's version is its ticket, which is only in memory. If every reachable owner has forgotten it, the head is rebased, but that version key is not.
The failed write then becomes a version below a conditional write, or the latest one after a tag change. `UnreachableCommitTest.DoesNotReplaceThemAfterTheOwnersHaveRestarted` has the expected failure.
[The options](rebase.md#what-remains) need a sync in a contended PUT, or a rule in the checkpoint.
