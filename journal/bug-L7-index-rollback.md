# L7: a rolled-back index brought deleted keys back

## How it showed

An independent model-run test of the store flipped one bit in a node's RocksDB MANIFEST. The node started without a warning, and 20 of 20 deleted keys
returned on all owners.

## Cause

RocksDB took the damage for a torn tail, and opened an earlier state. The segments with the tombstones had been deleted since. The replay still
found the later checkpoint mark, so the node trusted its old versions, and anti-entropy spread them.

## Fix

After each flush, and before anything relies on it, the store renames an empty file to the flush's log position and count. A start rebuilds an index
that is older than this name, and the rebuild resets the checkpoint marks.

| Option | Outcome |
|---|---|
| Look for gaps in the segment numbers | Rejected by reading: ENOSPC also skips numbers |
| Store the flushed position in each marks record | Rejected by reading: `discard_records` flushes without moving the position |
| A file with content | Rejected by reading: it can tear, and needs a free block on a copy-on-write file system |

## Tests

`StoreReadErrorTest.IndexThatHasLostAFlushIsRebuiltAndLosesItsCheckpointMark`.

## Cost

One rename and one directory sync per flush. Release 0.2.0 ignores the file and drops the count, so an index without a count is compared by its position alone.
