# H107: three kinds of request exceed a gateway's memory bound

**Open. Found by** a model-run tester of caches and overload, on 0.4.0. The bound was 203 MiB.

| How it shows | Suspected cause |
|---|---|
| 546 slow downloads of read copies of 1 MiB take 585 MiB | The copy is one buffer, whose reservation ends with the `ReadResult` |
| 1,000 connections with DeleteObjects of 32 keys take up to 953 MiB, and get no `SlowDown` | A batch reserves 4 times its body and runs 32 deletions at once. A request without a key has no admission control |
| 1,200 unread ListBuckets of 3,000 buckets take 683 MiB | `list_buckets` reserves nothing |

**Test.** `test_batch_deletions_stay_within_buffer_memory` is an expected failure. The other two have none.
