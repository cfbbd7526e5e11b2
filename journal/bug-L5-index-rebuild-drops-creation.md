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
and not the key, the owner waits for three sources or `accept_unverified_indexes`.

**Tests.** `OneOwnerThatMissedACreationDoesNotMakeTheOthersDropIt`. `KeepsRecentRevisionOnlyIfItsKeyExists` covers the other direction.

**Cost.** Up to four more requests for each such record during a rebuild.

## A creation that a collected DELETE had superseded

With 11 lost indexes, such a key reappeared if the intact owner had missed the creation, and the group waited for an operator if it had not.
No rule of the rebuild can decide this, because the checkpoint had destroyed the evidence: it collected the tombstone before its horizon had passed the creation.

**Fix.** Before it collects a tombstone that supersedes the write of a surviving acceptance, an owner stores a guard above it, which is collected
with that acceptance. Keeping the tombstone itself was rejected, because the owners would then disagree on what a checkpoint collects.

**Test.** `DeletedCreationTest`.

**Cost.** A collection reads the garbage records that it keeps.

## An intact owner that has only the acceptance

A model-made review of the documents asked whether the wait for three sources breaks the promise that one intact index reopens a group. In the simulator it did: with 11 lost indexes,
and an owner that had only the acceptance of a saved creation, the group stayed closed.

**Fix.** Since the guard above, a source that lacks the key has not collected it, so the record stays. That needs the guard in every case: it may now take the last bytes of a file system,
and an owner that cannot store it does not collect. Release 0.2 stores none, so the wait remains unless the map shows that the checkpoint had feature version 3.

**Test.** `DeletedCreationTest.UndeletedKeyStaysIfTheIntactOwnerReceivedOnlyItsAcceptance`.

The first version of that fix took the evidence from the map's history segments, which 32 leader changes or a recovery of the monitors remove. The map now has the epoch of the upgrade,
`version_3_epoch`. `DeletedCreationTest.GroupReopensIfItsCheckpointPrecedesAllHistorySegments` covers it.

## A checkpoint that may have left no guard

We removed the wait there too, and simulated 0.2.0 by storing no guard. That test's group reopened, but a key whose DELETE had been collected came back after a GET had returned 404.
In both cases the rebuilt owners have the creation, and the intact owner has the acceptance and not the key. Once compaction has removed the tombstone's bytes, nothing on a disk tells them apart.
So every rule that reopens the group loses a saved object in one case or revives a deleted one in the other, and we kept the wait.

**Fix.** The leader replaces each such checkpoint, and `cluster upgrade` is refused until it has, so the wait cannot occur at feature version 4. At version 3 it remains for the first
30 s of a leader and until all 12 owners have run once. `OldCheckpointTest` has a cluster that this release opens at version 2, and one that 0.3.0 has upgraded.

Any later checkpoint is not enough, although 0.3.0 assumed so. By reading, a checkpoint of version 3 can have a horizon before the unguarded creation, which a rebuild would then
revive. The condition is now that the horizon has reached `version_3_epoch`. The leader uses the group's early horizon for that, because the cluster's takes up to 12 hours.

**Cost.** One checkpoint per group, once. An upload that began before version 3 and still runs 30 s after that gets 503.
