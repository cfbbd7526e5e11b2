# L13: the audit and the scrub passed on deleted segments

## How it showed

Independent model-run tests of the store and of the operator's tools deleted segments of 5 running nodes. The audit passed, and a restart then lost 20 of 20 objects.

## Cause

Both read through cached descriptors, and never checked that the path still leads to the file.

## Fix

Both now check the path of each segment that they have read. An unlinked segment stays open and is compacted through its descriptor, and its blobs fail the
verification until then. Treating it as damage would have lost the objects of the test although their bytes were readable.

The first attempt missed the empty segment that the log creates ahead. It was unlinked too, and the copies went into it. The log now checks it before use.
An independent model-run test of the fix found the same for the active segment, so the first detection now checks all open files.

A write to the unlinked active segment still stopped the store, which closed the descriptors and lost their bytes. A simulator test with two small
writes did not show that; one on the real file system did. Now each batch checks its segment's path and is repeated in a new segment, and the failed sync of an
unlinked segment or journal stops nothing. The same loss had three other ways: a clean stop before any scrub, the eviction of the descriptor from the cache,
and writes into a renamed segment, which were acknowledged. So each heartbeat, eviction and close also checks.

A further independent model-run test repeated the removal during the copy. A segment that was deleted between its creation and its first sync stopped the store in 3 of 5 rounds.
The creation is now repeated, up to 8 times.
That test also stopped 5 nodes that were 61% full right after the removal, and lost 101 of 300 objects. The close kept every descriptor until its end, so the copies needed the space
twice, and it reported success. It now releases each file after its copy, and fails if a copy does. The unit gives a stop 20 minutes instead of 90 s.

## Tests

`StoreReadErrorTest.VerificationFailsForUnlinkedSegmentsAndSavesThemAgain`, `ScrubSavesUnlinkedSegmentsAgain` and `UnlinkedSegmentTest`.

## Cost

Two `stat` calls per batch, per verified page, and per heartbeat and open segment (at most 128). Not measured. A deleted segment that was not open, or
whose node is killed before the copy ends, is a missing segment: its pieces are decoded from the other owners.
