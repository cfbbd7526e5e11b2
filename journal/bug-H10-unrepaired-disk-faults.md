# H10: three disk faults were never reported or repaired

## How it showed

Independent model-run tests of the store and of known leads found them.

1. A frozen hard disk beside flash left the health `ok`, and later its groups at 11 pieces.
2. One segment that could not be opened stopped the scrub without a warning.
3. EIO in one file of the index ended every start.

## Cause

1. A hung probe relied on a log record to reveal the stall, but the log was on the flash.
2. Every failed `open` was taken for a lack of descriptors. It would also have failed each start.
3. Only RocksDB's `Corruption` led to a rebuild.

## Fix

1. A probe of either directory that takes 10 s is a stall.
2. Such a segment's blocks are [quarantined](bug-L4-read-errors.md) and repaired, also at a start, and count as read errors. If the file cannot be removed
   afterwards, the other segments still are.
3. A failed read of the index counts as corruption, if it fails again after 1 s. RocksDB names the operation and the errno only in its message, so the store matches that text.

## Tests

`DiskErrorTest.IdleNodeReportsAStalledDataDirectoryBesideItsFastDirectory`, `LinuxStoreTest.StartsAndScrubsWithASegmentThatCannotBeOpened` and
`LinuxStoreTest.RebuildsAnIndexWithAnUnreadableFile`.

## Cost

A read error of the index that lasts over 1 s, or that hits RocksDB's own compaction, costs an index rebuild. An unreadable segment that must be replayed still fails
the start, and the node's slots are rebuilt after `down_out_timeout`.
