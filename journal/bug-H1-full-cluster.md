# H1: a full cluster deadlocked

## How it showed

Independent model-run tests of the store and of the object protocol found it, in plain use. After PUTs past the first 507, a clean restart
made every GET, LIST and DELETE fail with 503. A rebalance onto new racks never switched a slot. After every object was deleted, PUTs still got 507,
and tombstones were never collected.

## Cause

A refused write stays staged on the owners that had room. Four rules then made a full owner need space before it could get any.

1. Its sync had to store those records, within the quota.
2. Its repair took a write that was staged on 8 or 9 owners for a backlog, and spent freed space on it.
3. A checkpoint needed 12 owners without a backlog, each storing all records within the quota.
4. A switch needed 10 other owners without a backlog.

## Fix

1. The pulls of a sync, a barrier and a checkpoint have `SpaceLimit::kFileSystem`, which only the file system limits. They leave room for deletions.
2. A node that has been 7/8 full since its start decodes no row of a staged write that 3 slots lack, except in a rebuild or for a waiting writer.
3. A checkpoint accepts a full owner with a backlog. It depends only on records, and each owner still must be synced. The catch-up and the checkpoint
   can now both write the marks, so they share a mutex.
4. From feature version 3, a switch away from a full owner counts such owners too. The simulator's check of switches has the same exception.
   The first attempt counted them in every switch, which that check refused in seed 810083.

A deletion above the quota also got `SlowDown` while compaction ran. It is now admitted after its 3 s of waiting.

An independent model-run test of this fix then found the deadlock again where the file system, and not the quota, is the limit: 70 to 93% of the DELETEs got 507.
Deletions outran compaction until it had no room for one segment, and RocksDB had none to merge its files. All writes now leave the file system room for both.
Deletions wait for compaction instead of taking it, and the index is also compacted while segments are.

| Option | Outcome |
|---|---|
| A sync ignores refused staged records | Rejected by reading: cache validation and the collection of blobs rely on them |
| Repair staged writes only below the clients' limit | Rejected by reading: they would still take all space that clients may use |
| Never repair a staged write that 3 slots lack | Rejected by reading: a lost disk can be the third, and the write can still surface |

## Tests

`FullClusterTest` has one test for each rule, and `StoreTest.DeletionsLeaveRoomForCompactionIfTheFileSystemIsBelowTheQuota` covers the file system.

## Cost

Records can take a node above its quota. A nearly full node asks up to 11 holders for a staged piece instead of 8. During a switch, a group with full owners
can have fewer than 10 available slots, as it had before; the source still serves its pieces.

Where the file system is the limit, clients lose the size of the index, up to 4 GiB.

## Refused records that fill a file system

A sync still failed if the staged records did not fit the file system. With 5 such owners, a restart closed their groups.

A full owner now omits staged writes from a barrier, and from any sync but its first. The two objections in the table above are met as follows.

- The validation of cached versions needs to know of every announced write. The owner keeps the highest omitted begin epoch, and reports a staged write for every key
  until a checkpoint has passed it. An owner that pulls from it inherits the epoch, because it may lack the same writes.
- The collection of blobs needs the links of the stages that were acknowledged for this slot. An owner that has synced before has those on its own disk.

The first attempt did not count an omitted stage as garbage. The full owners then had none, no checkpoint ran, and the report never ended.

| Option | Outcome |
|---|---|
| Owners refuse a stage while the map shows 3 full owners | Rejected by reading: that flag lags behind deletions, and would also refuse completions that succeed today |
| Omit only the stages that the file system refuses | Rejected by reading: the earlier ones would take the room of the versions that the sync needs |

`FullClusterTest.ReadsAfterARestartIfTheRefusedRecordsExceedTheFileSystem` was the expected failure. The two tests after it cover the report and the barrier.

## Garbage that waited for the write horizon

Tombstones, and the blocks of a refused upload, held a full cluster at 507 for 6 to 12 hours. From feature version 3, each group has an
[early horizon](../docs/garbage-collection.md#full-groups) of its own.

| Option | Outcome |
|---|---|
| Advance the cluster's horizon while a group is full | Rejected by reading: it fails the slow uploads of groups that have space |
| Use the map's `is_disk_full` | Rejected by reading: it is also set while small pieces still fit, and for 10 s after each refusal under constant overwrites |
| Gateways report their oldest write | Rejected by reading: one slow upload in another group would hold the horizon for hours |

`EarlyHorizonTest` has the former expected failure, the refused upload, an old disk that returns, and two paused uploads that must survive.
The simulator's map check requires 3 full owners for each advance.

An independent model-run test of this fix overwrote one key of 100 bytes every 5 s. Those pieces still fitted, and each restarted the 30 s, so a refused upload stayed for hours.
Only the blocks of a streamed upload restart them now. A paused small upload would then have failed although it fitted, so the gateway renews the begin epoch of a write that
it has not sent yet. `SmallOverwritesDoNotKeepARefusedUpload` covers the first, and `PausedUploadSurvivesWhileFullOwnersAcceptBlocks` the second.

**Cost.** An upload of over 1 MiB that was paused while its group had no room for 30 s gets 503. A full group with new garbage has a checkpoint every 10 s at most, each of which repeats its
requests in flight. After an omitted stage, cached reads are validated at the owners until the next checkpoint. New serialized members: `AdvanceEarlyHorizon`,
`early_write_horizon` in the map and its delta, two fields of `GarbageReport`, and `omitted_stage_epoch`.

## A lead that was no bug

A review noted that a full file system admits the tombstone of an absent key. It does so only up to the limit that leaves room for compaction, and the deletion of a
stored object may go further. On 12 file systems of 16 MiB, such deletions got 507 after 362 successes. All 487 objects could then be deleted, and writes resumed.

## The upgrade doubled the index

While we reproduced the case below, the log showed that `dodeca cluster upgrade` rewrote every row of the index, although version 3 has the rows of version 2. On a full
file system, no flush succeeded from then on. The migration now starts only from version 1. `IndexMigrationTest.Version3RewritesNoRowOfVersion2` covers it.

## No room for the compaction of the index

Release 0.2.0 leaves no room for a compaction of the index. We let it fill 12 file systems of 16 MiB, and upgraded.

| Objects | Index | Outcome |
|---|---|---|
| 1 KB to 500 KB, short keys | 0.2 MB | All 1,334 were deleted, and writes resumed after 30 s |
| 2 KB, keys of 600 bytes | 8.7 MB, with 0.1 to 3.6 MB free | 5,252 of 5,324 DELETEs got 507, also minutes later |

This release recovered from the second workload when it had filled the file systems itself. A deletion adds about as much to the log and the index as such an object has,
and only a compaction of the index returns that, which needs room for its output. A deletion must leave 256 KiB.

This release reached the same state on those file systems if another program fills 3 of them while clients delete. The other owners stage all 4,465 refused deletions in the room of
the index's compaction, and the removal of the other program's files does not end that. It takes deletions of about as many bytes as the reserve has, which is 2% of a large disk.

| Option | Outcome |
|---|---|
| Admit deletions below 256 KiB | Rejected by reading: it admits about 100 more, and then no index flush fits |
| Bound the bytes of the staged deletions between two commits, and pull none above the limit | Built for the second case, and dropped. The owners kept 3 MB free, but the index then outgrew its room, and 4,267 DELETEs still got 507 |
| Discard and rebuild the index | Rejected by reading: its new files are uncompressed, and all owners of a group would lose their checkpoint marks together |
| Write the compaction's output to memory, and to the disk once its input is deleted | Rejected by reading: a crash between the two loses the index, whose rebuild does not fit |
| Compact in small key ranges | Rejected by reading: the last level that 0.2.0 leaves is one file, and splitting it needs the same room |
| Rules 1 to 3 below, without rule 4 | Built. No DELETE succeeded in 3 minutes. Each owner spent the room that a checkpoint had returned on stages that the others refused, and pulled theirs in bursts |

**Fix.**

1. A deletion is admitted by the size that the log and the index would reach during a compaction, including the rows that are not flushed yet. It may exceed the limit by a sixth of the
   reserve. If another program has lowered the limit, that counts from the node's own size, so the room is there when the program's files are gone. Beyond it, a bounded number of
   records may wait for a checkpoint, so the rule itself never refuses deletions for good. Pulls that are not required get no such room.
2. Near the limit, the store flushes and compacts its index early, and deletions and the copies of segments wait for that. It attempts the compaction even if the index exceeds the
   free space, because only the output must fit.
3. If that does not fit, it merges the files above the last level. Each collected deletion then shrinks the output, until it fits.
4. If a deletion's quorum needs owners that have refused the last one, the gateway asks those first.

Measured on 12 file systems of 16 MiB, with objects of 2 KB and random keys of 600 bytes. A client repeats its refused DELETEs every 10 s.

| Case | Before | After |
|---|---|---|
| Another program fills 3 file systems during the deletions | 3,507 of 3,602 still got 507 after its files were removed | All succeeded at the first attempt after that |
| It also takes 9 to 82% of the free space of the other 9 | Not run | The same |
| Release 0.2.0 has filled them, with an index of 5.5 MB and 4 MB free | 4,761 of 4,841 got 507 for good | All succeeded within 200 s |

**Tests.** `StagedDeletionTest`, `FullIndexTest` and `FullClusterTest.DeletionsThatThreeOwnersRefuseDoNotAccumulateOnTheOthers`.

**Cost.** Near the limit, an index of under 4 GiB is rewritten whenever an eighth of a segment was flushed. A deletion after a refusal takes one more round trip.
While another program holds the room, fewer small objects can be deleted between two checkpoints than before.

## The margin stopped an upgrade

An independent model-run test of the operator's tools filled file systems of 64 MiB to 70% under 0.2.0. The first upgraded node was full, because it kept room for a copy
of its index, and the roll stopped. A process that takes over a nearly full store from 0.2.0 now keeps that release's limit. Such a node still becomes full with its next restart or `dodeca cluster upgrade`, which the changelog says.
`StoreQuotaTest.OnlyANearlyFullStoreOfThePreviousReleaseKeepsItsLimit` covers it.

The first attempt gave that limit to every store of format version 2. An independent model-run test of the fix filled an empty cluster that way, and 7,329 of 7,467 objects could not be deleted:
deletions without room wait for a checkpoint, and version 2 has no early horizon. A store that keeps the limit can still need `dodeca cluster upgrade` for that.

## A compaction that just fitted

The same test left 3 of 24 nodes without a free byte, and unable to start. The output of a compaction had fitted, but not its entry in the MANIFEST, so RocksDB kept the input and the output.
Rule 2 had made such attempts frequent. Every compaction, also an automatic one, now fails once it would leave less than 128 KiB. `FullIndexTest.OnlyAFlushMayTakeTheLastFreeBytes` covers it.

## A node that spun

The same test saw full nodes marked down, 38 times in 50 s. A record that waited for queued ones requested a reclamation pass after each pass. Neither task waited for I/O, so the event loop
completed no write and sent no heartbeat for 3 s. The record now waits 2 ms after an idle pass while others are queued. A first attempt delayed every pass without progress;
`FastDirectoryTest.FullDirectoriesKeepTheirQuotasAndRecoverAfterDeletions` then lacked 7 KB for a write. `StoreTest.BurstOfDeletionsThatWaitsForRoomDoesNotBlockTheEventLoop` covers it.

## A node that refused writes without being full

A model-made review suspected a window of 128 KiB in `is_full`. It has only the size of a record's head, about 1 KiB at most: `is_full` counted two blocks, and the admission the whole
record. A node in it refused every large write and started no early horizon. `is_full` now adds 4 KiB. `StoreIsFullWheneverItRefusesTheLargestBatchOfAGateway` covers it.

## Deletions under 0.2.0 have filled the file system

We let 0.2.0 fill 12 file systems of 16 MiB with objects of 2 KB and keys of 600 bytes, sent it DELETEs until 3,000 were refused, and upgraded. Each node had a log and an index of about 8 MB each, and 1 to 6 nodes
had under 100 KiB free. None of 5 such clusters recovered. In 3 of them, 1 to 3 nodes did not start, because RocksDB had no page for a new MANIFEST, so `cluster upgrade` was refused too.
In 2 of those, a group had fewer than 8 synced owners, and listings got 503.
A sixth run grew the file systems to 24 MiB. All objects were then deleted within 37 s, writes resumed, and no answer was wrong.

Three of the 5 runs had the first two options, which commit e3ac6b8 has.

| Option | Outcome |
|---|---|
| A process that starts with under half of the reserve file's size free lets deletions take half of what is free | In the simulator, all 500 objects were deleted from 240 KiB, which passes the expected failure. With RocksDB, it was worse: the owners without any room refused every deletion, and two others spent theirs on the refused stages, down to 72 and 32 KiB |
| Compress the index's uncompressed files one at a time | Several nodes gained 1 to 2.5 MB. A rewrite needs about 100 KB beside the MANIFEST's room, which 2 or more nodes lacked in each run. A deletion needs 10 owners, and a checkpoint 12 |
| Rebuild the index of one owner at a time, with compressed flushes | Not built. It is the only option that needs no free byte, but a rebuild that does not fit leaves the node without an index |

No option makes room on a file system without a free page, and refusing to open such a store would also stop its reads. So `cluster upgrade` names these nodes, and is refused until
they get space; no cluster reaches feature version 4 in this state. Until then it behaves like any file system that another program has filled.
`InheritedFullFileSystemTest` checks the reads, the refusal, and all deletions after the remedy.

## Still open: conditional deletions

A conditional DELETE also stores two registers, so that of a small object takes more space than it frees until a checkpoint. An independent model-run test of the fix got 507 after about 750 of them on 16 MiB.
In our run, with objects of 1,000 bytes and keys of 400, a client that repeated them had deleted all 2,926 after 90 s, and writes resumed.

| Option | Outcome |
|---|---|
| Clients leave room for the registers of every object | Built, and dropped as worse than the bug. With 4 times the index's size, no DELETE got 507, but only 1,609 small objects fitted instead of 3,126, and PUTs got 507 with 40% of the file system free. The simulator's test needed 6 times. Four tests of the store's capacity and recovery failed, and a cluster that is already filled gains nothing |
| The promise of a small object may not take the margin of large deletions | Built, in commit e3ac6b8. It changes nothing for small objects. All 51 large deletions then succeeded in one run, against 35 before, but in the simulator it held only for up to 8 clients, because the ballots in flight overrun the margin |
| Remove the registers when the deletion is saved | Rejected by reading: a concurrent proposer learns its outcome from the acceptance, and only a checkpoint fences it |
| Let the early horizon lag by seconds | Rejected by reading: it would fail the deletions in flight, and still need all 12 owners |

Every margin is finite, so a fast client overruns it unless its deletions wait. What is left to try is both together: an early horizon that lags by about 5 s once owners refuse deletions, and a gateway that
repeats a refused deletion with a new begin epoch until that checkpoint.

`FullClusterTest.ConditionalDeletionsSucceedOnFullFileSystems` is expected to fail, as is `InheritedFullFileSystemTest.DeletionsFreeSpace` for a file system whose reserve is gone.

## Retained pieces of tiny objects

The store's unit tests ran at format 1. When its writer was deleted, `DeletionsLeaveRoomForCompactionIfTheFileSystemIsBelowTheQuota` failed, as it does on 4c48f4f at format 3:
5,493 of the 34,050 records that delete 11,350 objects with pieces of 16 bytes got `kNoSpace`. At that time 1.3 MB were reclaimable, and a minute later they were free.

A compact record is so small that the 30 s retention of its piece pins nearly all of it, so no segment was worth compacting. Deletions meanwhile used up their margin.

| Option | Outcome |
|---|---|
| Answer `kOverloaded` until the retention ends | Rejected by reading: clients give up within 30 s |
| End every unrenewed retention | Rejected by reading: it ends the downloads of large objects, whose deletion needs no help |
| End it for unrenewed pieces of up to 512 bytes, when a deletion would be refused | Chosen. The test passes unchanged |

A read of so small an object has sent no byte yet, and restarts. **Cost, by reading:** the piece can be the last part of a large object. Its download then fails if the object was deleted
less than 7.5 s before, and 5 owners do this.

The limit that a process inherited from release 0.2.0, and its test, went with the service at feature version 2.
