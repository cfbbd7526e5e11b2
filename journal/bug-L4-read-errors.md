# L4: a read error deleted intact blocks

## How it showed

Independent model-run tests of the store and of the operator's tools found it. With EIO on 5 nodes during one audit, and no byte
changed, 10 of 10 objects were lost. With flash beside disks of 8 or 16 KiB sectors, one audit destroyed all cold data without any fault.

## Cause

`SegmentFiles::read_range` turned every errno into an empty buffer. The store then removed the rows from its index at once, and deleted
the segment when it had no live bytes. Uncached reads were aligned to 4 KiB, so larger sectors gave EINVAL.

## Fix

- A block that fails a read or its checksum is quarantined. It counts as absent, but keeps its segment alive until a replacement is durable.
  Requests and `QuarantineRechecker` read it again from the disk, row by row, and an intact read restores it.
- EINVAL, ENOMEM, EMFILE and the like fail the request, and are no damage.
- Uncached reads follow `STATX_DIOALIGN`. On larger sectors the journal is written through the page cache and synced.
- The same mistake set a cold segment aside for good when one read of its manifest failed at a start. That start now fails.

| Option | Outcome |
|---|---|
| Return the error and change nothing | Rejected by reading: a bad sector would never be repaired |
| Keep the damaged rows in memory | Rejected by reading: the set is unbounded, and a restart would count the pieces again |
| A new field of the index row | Rejected by reading: it would protect nothing before feature version 3 |
| Store the extent under its row plus 2^30 | Chosen. The counters and the incomplete set need no change. By its code, release 0.2.0 takes the extent for a corrupt block |

## Tests

`StoreReadErrorTest`, `DiskErrorTest.TransientReadErrorsOnFiveNodesLoseNoObject` and `test_large_sectors.py`.

## Cost

A corrupt block of a lost object holds its segment, of up to 256 MiB, until the object is deleted or overwritten. A bad sector that is
not repaired within 2 s is read up to 8 more times. `piece_bytes` includes the quarantined blocks. [L28](bug-L28-quarantine-after-a-downgrade.md) covers going back to release 0.2.0.

## Every removal in the store, and its proof

| Function | Removes | Proof |
|---|---|---|
| `Catalog::discard_extent` | Blocks | A start found the segment missing or truncated, a read without an error finds no byte of the block, and `identity` is at its path |
| `Catalog::add_extents` | The earlier or quarantined copy of a row | The new copy passed its checksum, and its batch or cold segment is synced |
| `adopt_cold_entry` | The other copy of a row | The cold copy has just passed its checksum |
| `replay_segment` | Omits torn blocks and records | The read succeeded and the checksum failed. A read error fails the start |
| `Catalog::register_version`, `apply_write` | Lower versions | A saved higher version is in the synced log |
| `Catalog::close_upload`, `remove_closed_parts` | The writes of parts | The upload's saved tombstone is in the synced log. A completion has linked the blobs before |
| `Catalog::release_blob_if_unlinked` | A blob | Its last link was removed, by a rule of this table |
| `collect_records` | Staged writes, tombstones, lower versions, orphaned parts | A committed checkpoint, whose map and mark are durable on this node |
| `collect_unlinked_blobs` | Blobs | The owner is synced, and a durable map's write horizon has passed their begin epoch |
| `discard_records` | All records of a shard, but no block | Its mark is below a committed checkpoint, and a sync quorum answers |
| `discard_record` | One record, but no block | An owner with the checkpoint's mark lacks it; see the entry of L5 |
| `drop_bucket` | The versions of a bucket | A durable map has deleted the bucket |
| `remove_shard` | A shard | A durable map gives the node no role in it; see the entries of L2 and L9 |
| `Reclaimer::delete_segments` | A segment | It has no live, quarantined, retained or pinned bytes. That is flushed and [marked](bug-L7-index-rollback.md), or a replay repeats it |
| `SegmentAppender::roll_back_batch`, `append_batch` | The tail of a segment | The batch has failed, so nobody was told that it is stored |
| `SegmentAppender::close` | The segment that was created ahead | It is empty |
| `SegmentAppender::sync_segments`, `WriteJournal::open` | Journal entries, or the journal | Their segments are synced |
| `remove_unfinished_segments`, `ColdWriter::write_segment` | `segment-cold-*.tmp` | The index refers to a cold segment only after its rename |
| `discard_index` | The index | It is corrupt or rolled back, or [unreadable](bug-H10-unrepaired-disk-faults.md) while other owners can verify a new one. The log rebuilds it, without the checkpoint marks |
| `remove_moved_files` | The data directory's index and journal | The store was closed, the copy is flushed, and both directories are paired |
| `quarantine_segment` | Nothing: it renames the file | |
