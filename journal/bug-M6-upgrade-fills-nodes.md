# M6: the upgrade made nodes with small objects full

## How it showed

An independent model-run test of the monitors rolled 0.1.0 nodes that were 78% full of 1 KiB objects. The upgraded nodes reported `DISK_FULL`, and the roll stopped.

## Cause

Release 0.2.0 also subtracts half of the index's size from the space for clients.

## Fix

That margin starts only when the index has no rows of format version 1. By the sizes in `docs/storage-format.md`, a migrated row with its margin
has 213 to 240 bytes, against 220 before.

Waiving the margin for every store of format version 1 broke `WritesResumeWhenRemovedRowsOfTheIndexFillTheQuota`, whose store has no such rows.

## Tests

`StoreTest.IndexOfFormatVersion1LeavesTheWritableCapacityOfItsRelease`.

## Cost

Until the migration, deletions on a full node can take it above its quota, as in 0.1.0. A rolling upgrade from 0.1.0 must pass through 0.2.0, which keeps the bug, so the first test cannot be repeated.

## The check from release 0.2.0

On 0.2.0, the first script's own restarts raise `NODE_FLAPPING`, which failed its set-up. With that code tolerated, nodes that were 78% full of 1 KiB objects went through the roll
and `cluster upgrade`. The fullest had 49 of 64 MiB before and after, the health was OK, and writes succeeded (one run). In CI, the store's test above covers the capacity,
and `test_upgrade_under_load_with_one_downgrade` the upgrade, though not on nearly full nodes.
