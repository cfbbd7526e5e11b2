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

1. A probe of either directory that takes 10 s is a stall. An independent model-run test of this fix found that a full node ran no probe, so it now creates an empty file.
2. Such a segment's blocks are [quarantined](bug-L4-read-errors.md) and repaired, also at a start, and count as read errors. If the file cannot be removed
   afterwards, the other segments still are.
3. A node exits on a failed read of its index, and its next start reads all files of the index. If that fails too, it rebuilds the index, provided that `identity`
   reads and each of its groups has 5 other synced owners. RocksDB names the operation and the errno only in its message, so the store matches that text.

The first attempt rebuilt after one retry. An independent model-run test of the fix failed those reads for 4 s on all 12 nodes. All discarded their indexes,
and the groups stayed closed. No delay is long enough for every fault, so the decision now depends on the other owners.

## Tests

`FullClusterTest.IdleFullNodeReportsAStalledDisk`, `DiskErrorTest.IdleNodeReportsAStalledDataDirectoryBesideItsFastDirectory`, `LinuxStoreTest.StartsAndScrubsWithASegmentThatCannotBeOpened` and
`test_unreadable_index.py`.

## Cost

A start after a read error reads the whole index.

## Unreadable bytes in a replay

An index rebuild reads the whole disk, so one bad sector failed every start. So did one in the journal or in the tail of the log after a crash.

| Option | Outcome |
|---|---|
| Always skip, and keep the file for a later attempt | Rejected by reading: after a transient error on 6 owners, a sync could miss a saved write, which would give 404 |
| Skip with 8 other synced owners | Rejected by reading: a recent write can have only 6 pieces on them |
| Skip with 10 other synced owners | Chosen. Any saved write has 8 pieces there |

The store asks the node at each damaged file, because a rebuild takes hours. It then reads page by page, and treats the unreadable pages like corrupt ones.
Three such nodes in one group wait until the others are repaired or their slots are rebuilt. `UnreadableLogTest` and
`LinuxStoreTest.RebuildsTheIndexWithASegmentThatCannotBeOpened` cover this.

An independent model-run test of that fix put a real bad sector into the last page of the log, and every start failed. Linux reads a page before a write changes a part of it,
which the simulated disk did not, and its restore of a snapshot healed the last page of each file. Both are corrected. The start now writes such a page whole, with zeros for the unreadable bytes, under the same condition of 10 owners.
It then verifies the segment, because the page may have held blocks that the index already has.
An unreadable `owner` file also failed every start, and now counts as a corrupt one. `UnreadableLogTest` has a case for each.

The same test found that a read error of the index raised no `DISK_ERRORS`, because only the reads of segments were counted. The start that follows one now counts it.
`test_one_unreadable_index_is_rebuilt` checks that.

## The node's own files

An unreadable `map.journal` or `owner` left only a line in the log. A start did replace both, contrary to our first guess, but a running node never read them.
A start now counts the read error, also that of `scrub-progress`. Each pass of the scrub reads both files from the disk, and replaces an unreadable or corrupt one.
`DamagedStateFileTest` covers this. An unreadable `identity` still prevents the start, because it is what shows that the rest of the disk reads.

An independent model-run test of this fix deleted `map.journal`, and the scrub did not replace it, because it read the open descriptor. It now also checks the path.
`DamagedStateFileTest.ScrubReplacesADeletedFile` covers it. A check before each append was built and dropped, because it would create the file in an emptied directory.
