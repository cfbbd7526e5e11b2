# H107: three kinds of request exceeded a gateway's memory bound

**Fixed. Found by** a model-run tester of caches and overload, on 0.4.0. The bound was 203 MiB.

| Load | Before | After, one run | Cause |
|---|---|---|---|
| 546 slow downloads of read copies of 1 MiB | 585 MiB | 166 MiB | A reader shrank to its window only by dropping whole buffers, and a copy is one buffer |
| 1,000 connections with DeleteObjects of 32 keys | Up to 953 MiB, and no `SlowDown` | 138 MiB; 76 of 3,293 are refused | A batch reserved 4 times its body, but nothing for its 32 concurrent deletions |
| 1,200 unread ListBuckets of 3,000 buckets | 683 MiB | 82 MiB; 1,130 are refused | `list_buckets` reserved nothing. Nor did the reads of a bucket's settings or of an object's attributes |

**Fix.** Whatever a request holds, it has reserved.

- A reader whose window is smaller than its copy keeps the first blocks in a new buffer, and reads the rest from the owners. A range gets a buffer of its own too.
- A batch reserves 32 KiB for each concurrent deletion. It takes them from the pool of the small requests while half of that is free, and otherwise waits among the large ones.
- `S3Service` reserves each response of a read above 4 KiB whose operation has reserved nothing. If it must wait, it drops the response and repeats the read afterwards. So a new operation cannot forget it.

**Cost.** While half of the downloads' pool is in use, a copy above 64 KiB saves the owners no read. A batch can now get `SlowDown`.

**Options.** Keeping the copy's reservation for the whole download would let slow clients hold the pool that all reads need for decoding.
Batches that wait only in the pool of the small requests would starve small PUTs, and only in that of the large ones they would wait behind any burst of uploads.

**Test.** `BatchesRunOnlyTheDeletionsThatTheyHaveReserved`, `UnreadBucketListingsAreBounded` and `DownloadKeepsOnlyThePartOfACopyThatItsWindowHolds` fail without the fix.
The first replaces an expected failure that measured the gateway's peak memory.
