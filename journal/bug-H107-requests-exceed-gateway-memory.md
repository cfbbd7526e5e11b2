# H107: three kinds of request exceeded a gateway's memory bound

**Fixed. Found by** a model-run tester of caches and overload, on 0.4.0. The bound was 203 MiB.

| Load | Before | After, one run | Cause |
|---|---|---|---|
| 546 slow downloads of read copies of 1 MiB | 585 MiB | 166 MiB | A reader shrank to its window only by dropping whole buffers, and a copy is one buffer |
| 1,000 connections with DeleteObjects of 32 keys | Up to 953 MiB, and no `SlowDown` | 138 MiB; 76 of 3,293 are refused | A batch reserved 4 times its body, but nothing for its 32 concurrent deletions |
| 1,200 unread ListBuckets of 3,000 buckets | 683 MiB | 82 MiB; 1,130 are refused | `list_buckets` reserved nothing. Nor did the reads of a bucket's settings or of an object's attributes |

**Fix.** Whatever a request holds, it has reserved.

- A reader whose window is smaller than its copy keeps the first blocks in a new buffer, and reads the rest from the owners. A range gets a buffer of its own too.
- A batch begins with one worker, which takes no more memory than a DeleteObject. Before each deletion it adds workers, up to 32, for which it can reserve 32 KiB without waiting.
  They leave the small and the large requests about half of their pools.
- `S3Service` reserves each response of a read above 4 KiB whose operation has reserved nothing. If it must wait, it drops the response and repeats the read afterwards. So a new operation cannot forget it.

**Cost.** While half of the downloads' pool is in use, a copy above 64 KiB saves the owners no read. A batch runs with fewer workers while memory is short.

**The first fix caused false refusals**, which a model-run reviewer found. A batch reserved all 32 workers at once, and otherwise waited in the queue of the large requests, behind any upload.
With 171 MiB and 8 slow PUTs of 8 MiB, 5 or 6 of 24 batches of 1,000 keys got `SlowDown` after 5 s, and without uploads 79 of 150. The second row of the table was measured with that fix.
Now all 24 and all 150 succeed, and the load of that row takes 126 to 128 MiB (two runs); in the run that counted them, none of 2,641 batches failed.

**Options.** Keeping the copy's reservation for the whole download would let slow clients hold the pool that all reads need for decoding.
Batches that wait only in the pool of the small requests would starve small PUTs, and only in that of the large ones they would wait behind any burst of uploads.

**Test.** `BatchesRunOnlyTheDeletionsThatTheyHaveReserved`, `UnreadBucketListingsAreBounded` and `DownloadKeepsOnlyThePartOfACopyThatItsWindowHolds` fail without the fix.
The first also fails if a batch is refused, as with the first fix. `test_batch_deletions_stay_within_buffer_memory` measures a gateway's peak memory.
