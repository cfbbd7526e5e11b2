# Space reclamation

## Problem

Three faults of release 0.1.0 had one subject.

- Eight overwrites per second on 256 MiB nodes that were 70% live got 507 for 30 to 50 s, also on DELETE and GET,
  and 1 GiB nodes reached 147% of their quota. Almost every segment held a retained blob, so a compaction copied
  the segment and freed nothing for 30 s, and the next compaction started at once.
- On a cluster full of 1 KiB objects, deletes got 507 after 9% of the keys. A deletion appends three records and
  grows the index, and it was refused at a fixed limit, whatever compaction was about to return.
- Garbage was compacted only above half of the live bytes or near the limit, so a disk that was 80% live filled to 96%,
  and a rebalance freed nothing visible.

## Why the tests missed them

The simulator's nodes have 1 GiB for a few MiB of data, and its full-disk fault comes from another program. The
store's churn test set the retention to 0 s, and the full-disk tests deleted one large object at a time. No test
compared the disk's use with the quota during churn. `StoreQuotaTest` now does so with the default retention, three
rounds per write, and concurrent deletions of small objects.

## Decisions

**A compaction copies retained blobs too.** The alternatives were to skip pinned segments, which leaves no candidate
under uniform overwrites, and to end the retention early, which fails running downloads. The first attempt wrote the
copy as an ordinary relocation. The store's property test refuted that in 2 of 30 seeds: if the blob had been stored
again meanwhile, the copy added rows to the new instance. The copy now has a reserved `begin_epoch`, and the index
ignores it. A new field would have changed the stored format.

**A record waits for compaction instead of being refused.** The queue is first in, first out, because the epoch fence
and the barrier rely on the order of mutations. A retry by the gateway would have needed no queue, but only the store
knows whether room is coming. After 3 s the answer is `SlowDown`, and 507 only means that nothing is reclaimable.

**The quota never refuses a record that replaces a stored write.** "Quotas hold" and "deletes never fail" conflict for
tombstones of absent keys, which only add bytes. Those stop at a third of the reserve. The lookup of the key runs only
above the limit.

**Garbage may take an eighth of the free space.** A quarter would have left the nodes of the reported rebalance, at 67%
live and 73% used, as they were. A rule that ignores the fill, such as compacting every segment under 95% live, would
rewrite each small write once on an empty cluster, since its staged and committed records are garbage.

## Results

Measured with 12 local nodes on a machine with a load average of 35 to 60 on 32 cores.

| Input | Release 0.1.0 | Now |
|---|---|---|
| 256 MiB, 70% live, 8 overwrites/s of 512 KiB for 80 s | 507 for 30 to 50 s | No error in 808 requests; at most 79% of the quota |
| 256 MiB, filled with 54,742 objects of 1 KiB beside large ones, then all deleted | 507 after 9% (with 1 GiB) | No error; at most 94% of the quota |

After the second run, writes were still refused: a tombstone and its index entries are as large as such an object
until they are collected, and the index had not yet merged its files.
