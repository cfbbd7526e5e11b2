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

## Forgotten tickets

With versioning enabled, the id of a failed write's version is its ticket, which was only in memory. The fix is [durable tickets](durable-tickets.md).

| Trigger | Outcome | Fix | `UnreachableCommitTest` |
|---|---|---|---|
| All reachable owners restart before a tag change or conditional write | The head was rebased, but not that version key, so the write became a version | The stored tickets are listed | `DoesNotReplaceThemAfterTheOwnersHaveRestarted`, the former expected failure |
| A rebase is interrupted, the commit spreads, and the owners restart. The model showed it | No stage was left, so a tag change succeeded on the version that the head linked | A write on a link lists the versions | `DoesNotReplaceAWriteThatFollowsAnInterruptedRebase` |
| A client repeats a failed DELETE, and later removes that marker. Found by a model-run tester | The failed marker became the latest version below the link, and a lifecycle rule removed the object: 14 of 126 keys | A link to an earlier version voids the tickets that it uncovers | `DoesNotAppearAfterTheRemovalOfALaterVersion` |
| `bucket restore` follows the failed write. Found by the same tester | The restore was undone for 29 of 60 keys, because only clients' writes entered the queue | It enters the queue | `DoesNotReplaceARestoredVersion` |

## Open

The last row remains if the write failed before versioning was enabled, because it then stored no ticket and enters the key of the null version. A ticket in every stage would add an index change
and an allocation to each PUT of each bucket. `DoesNotAppearAfterTheEnablingAndARemoval` is the expected failure.
