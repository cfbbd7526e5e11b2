# L5: an index rebuild dropped conditional creations

**Found by** three independent model-run tests, after [conditional-writes.md](conditional-writes.md) had predicted it.

**Symptom.** One owner missed `If-None-Match` creations during a checkpoint, and the other 11 lost their indexes. 16 to 40 acknowledged keys then gave 404.

**Cause.** A creation has a tag from before the horizon. A rebuilt owner dropped such a record if one other owner lacked its key. That is right for a
revision, whose base every owner has, but a creation has no such base.

| Option | Outcome |
|---|---|
| Keep every such record | Revives a key whose concurrent deletion was collected |
| Give a creation the write horizon as its tag epoch | By reading: it would supersede an earlier PUT that surfaces between its check and its commit |
| Ask three owners, which intersect every write quorum | Exact, but 10 lost indexes would close the group until an operator acts |
| Ask three owners, or else whether the one has the key's acceptance | Chosen |

**Fix.** If fewer than three verified owners answer, a source without the acceptance has missed the write, so the record stays. If it has the acceptance
and not the key, the owner waits for three sources or `accept_unverified_indexes`. One case stays undecidable, by reading: with 10 or more lost indexes, a creation
that the source missed reappears if a collected DELETE from before the horizon had superseded it. We prefer that to the loss.

**Tests.** `OneOwnerThatMissedACreationDoesNotMakeTheOthersDropIt`. `KeepsRecentRevisionOnlyIfItsKeyExists` covers the other direction.

**Cost.** Up to four more requests for each such record during a rebuild.

**What remains.** `DeletedCreationTest` shows both cases as expected failures, with 11 lost indexes and an injected commit of the overlapping DELETE. If the intact owner
received the creation, the group waits for `accept_unverified_indexes`. If it missed the creation, the key reappears. An intact owner that missed only the commit caused no wait.
