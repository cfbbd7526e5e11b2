# H10: the scrub read the index through the caches

## How it showed

A model-made review of the store found it by reading. A test then corrupted the index's files after one scrub pass, and the next pass succeeded.
The damage would have shown only at the next restart, on all affected nodes at once.

## Cause

The scrub iterated over the rows, which RocksDB serves from its block cache and the page cache. It never read the filters either.

## Fix

After the rows, the scrub evicts each table file from the page cache, and verifies its checksums with a separate reader. A failure counts only if no compaction
has removed the file. The start that follows a read error also evicts the files, since it would otherwise succeed from the cache.
`DB::VerifyChecksum` was rejected by reading: it reads the whole index in one step, and through the page cache.

## Test

`IndexScrubTest.FindsACorruptFileWhoseBlocksAreCached` covers the block cache. The eviction has no test, which would need a write below the file system.

## Cost

A pass reads the index twice, and one step reads a whole table file, which has up to about 64 MiB. `ScrubCursor` has one more field.

## The pass that never ended

An independent model-run test of this fix kept up 1,500 small overwrites per second with `scrub_period=60s`. The scrub followed the index's new files for
four periods, and never read a piece again. A pass now ends at the file that was the newest after its last row, and does not return to the rows.
`IndexScrubTest.PassEndsWhileTheIndexWritesAFileInEachStep` covers it. `ScrubCursor` has a further field.
