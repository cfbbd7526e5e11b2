# Garbage collection

## Problem

Tombstones, staged writes and the blocks of interrupted uploads stayed on the disks for good. Removing
them is what brings deleted keys back in other stores: a disk, a move's copy or a delayed message still has
the version that the tombstone hid. The design (a write horizon, and a checkpoint per group that all 12
owners mark and the map commits) came from a randomized model in which every step is atomic. Most of the
work was in the places where the real steps are not.

## Where the implementation differs from the model

| Model | Reality | Rule |
|---|---|---|
| A request is applied when it is admitted | A commit admitted before the horizon can still wait for its sync when the others pull. It then exists on one owner, and 11 free its pieces. | A checkpoint's source first drains its log queue. |
| A pull is one message | A descent can copy a version and miss the tombstone above it, if the source collects meanwhile. | An owner serves no pull until it has collected. |
| A pulled record is fenced at its destination | Only the source checked the fence. | The puller checks `changed_epoch` before it stores. |
| A disk is a set of records | The index can be rebuilt from a log that has lost the tombstone's segment and kept the version's. | A rebuild resets the mark until the records are verified. |
| Stored means stored | A replay skips a corrupt record, so the mark could outlive a tombstone that it vouches for. | The index is flushed before the mark is written. |
| A lower mark discards at once | With indexes rebuilt on most owners, that would erase the group. | The discard waits until enough sources answer for a sync. |

## Options

**Absent at once.** Blocking a shard until it has collected would stall all 12 owners of a group
together. Filtering every query and the hash tree by the checkpoint would touch each read path. Neither is
needed: removal is per key and from the lowest version up, so a client sees a tombstone or nothing, which
mean the same. A write-back can restore a collected tombstone, but never what it hid, and the owner
collects it again without a new checkpoint. Only pulls have to wait.

**Logging the removals.** A log record per removal would have to stay live until every segment with the
removed versions is gone, which for cold data is never. Collection is repeatable, so it changes only the
index. The price is the rule for rebuilds.

**Rebuilt indexes.** At first such a shard was treated like an old disk, which needs 7 or 8 sources, so 5
lost indexes and a restart closed the group for good. But its log lacks nothing; it only has too much. And
each owner with the mark has every live record begun before the horizon, so one of them can tell which records
were collected. The owner now removes those and keeps its tenure. This is the only path for a rebuilt index,
not a fallback, so that the random runs exercise it: 27 times in 400 seeds, 21 of them with a collected record.

Revisions are the exception to "begun before the horizon": one can begin later and still lie below a collected
tombstone. The source may also have missed a live one, so it is asked for the key instead of the write.

With all 12 indexes lost, a vote among the logs does not help: the owners write and delete nearly the same
segments, so in the test all 12 have the deleted version and none has its tombstone. That decision is the
operator's (`accept_unverified_indexes`).

**Finding garbage.** An exact minimum epoch needs an index seek per shard and heartbeat; a count per epoch
grows with the epochs. The store keeps a count and two loose bounds, reset when the count reaches 0. Writes
in flight are counted, but they leave within milliseconds. A loose bound costs at most one needless
checkpoint per horizon. Records and blobs have separate bounds, because every overwrite passes an old blob
through the unlinked set, which would have started checkpoints.

**Unlinked blobs need no checkpoint.** An owner counts toward a stage only once it links the blob, and a
sync restores its links. So a synced owner frees unlinked blobs at the horizon, and interrupted uploads stay
bounded while a rack is stopped.

**The horizon.** A table of (epoch, time) samples would give a delay of exactly one timeout, but an idle
map still needs a new epoch to separate old writes from new ones. Two epochs in the map and one timer do
both, for a delay of one to two timeouts.

**Old gateways.** Restarting a refused write under a newer begin epoch would leave two begin epochs for one
id, and a streamed body cannot be sent again under a new id. The gateway instead proves its map recent
with the majority probe that writes run anyway. A write after one idle second pays one more round trip.

**Deleted buckets.** "Absent from the map" needs no state, but monitors restored from a backup would then
make the nodes delete a live bucket. The map lists deleted buckets explicitly.

## Reads under a deletion mark

A review found that a GET could return an object of a bucket whose deletion then succeeded. The object's
commit had reached few owners before the mark, the deletion's listing missed it, and the read wrote it back.
Refusing write-backs under the mark is not enough, because anti-entropy also spreads the record, and it
would stall the deletion's own listing. So the gateway holds such a result until the mark ends
(`ReadUnderMarkReturnsObjectOnlyIfBucketSurvives`).

## Measurements

On a local cluster (12 nodes, 256 groups, a busy 32-core machine, one run), 100,000 tombstones took 39.3 MB
on a node. After `max_write_duration` was set to 2 s, they were gone in 39 s and 25 epochs. The pacing of 16
checkpoints at a time sets that figure.

## Can the tests fail?

Each rule was removed in turn. The general simulation commits about 5 checkpoints per seed, because an
owner is usually down, and missed most of the removals. That is why `collection_run_test.cc` exists: it
keeps owners up and delays writers across about 17 checkpoints per seed.

| Removed rule | General, of 320 seeds | Focused, of 200 seeds | Directed test fails |
|---|---|---|---|
| Refusal at the horizon | 0 | 5 | Yes |
| Discard on a lower mark | 1 | 184 | Yes |
| Fence at the commit | 0 | 30 | No |
| Pull before the mark | 2 | 4 | No |
| Drain of the log queue | not run | 1 | Yes |
| Recent map before a write | not run | 0 | Yes |
| Refusal of a marked bucket's commits | not run | not run | Yes |
| Mark reset by a rebuild | not run | 0 | No; a unit test asserts the reset |
| No pull while collecting | 0 | 0 | No |
| Fence on storing a pulled record | 0 | 0 | No |

The last two rest on the argument above alone: in virtual time a collection ends before any message
arrives, and a pull's timeout is shorter than a checkpoint.

With every rule in place, 2,100 focused seeds (37,055 checkpoints) passed. Of 3,000 general seeds (17,824
checkpoints), one failed: its injector cut the cluster's power 34,254 times in a row, so too few operations
completed. The injector now lets operations complete between faults.
