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

1. The pulls of a sync, a barrier and a checkpoint have `WritePriority::kRequired`, which only the file system limits. They leave room for deletions.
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

## Still open

A sync fails if its records do not fit the file system; `ReadsAfterARestartIfTheRefusedRecordsExceedTheFileSystem` is expected to fail. Owners could refuse a stage while
the map shows 3 full owners, but that flag lags behind deletions, and would also refuse completions that succeed today.

Tombstones and the pieces of refused writes still wait for the write horizon; `EarlyHorizonTest` is expected to fail.

On file systems of 16 MiB that release 0.2.0 had filled, 1,623 of 1,683 DELETEs got 507. About 240 KiB were free, and a deletion must leave 256 KiB. This has no test.
