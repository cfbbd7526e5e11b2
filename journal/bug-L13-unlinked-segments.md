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

## Tests

`StoreReadErrorTest.VerificationFailsForUnlinkedSegmentsAndSavesThemAgain` and `ScrubSavesUnlinkedSegmentsAgain`.

## Cost

Two `stat` calls per segment and verified page. A write to the unlinked segment before a scrub or audit still stops the node, whose start then finds the segments missing.

`UnlinkedSegmentTest` shows that loss as an expected failure, on the real file system. The store stops at the first sync of the segment. A first attempt
in the simulator, with two small writes, lost nothing.
