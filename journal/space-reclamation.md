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

The reported input was later run at its full size, with the data in tmpfs: 1 GiB nodes, 72% filled with 16 MiB objects and the rest
with 393,154 objects of 1 KiB. No deletion failed, and the first PUT after them succeeded. While it was nearly full, one node
compacted about 830 segments of 16 MiB, because it then takes every segment with 5% of garbage.

## Writes after the deletion of small objects

After the second run, writes were still refused. The first guess blamed the tombstones and the index. Measured on one
of 12 local nodes of 256 MiB, 80% filled with 1 MiB objects and the rest with 1 KiB objects, which were then deleted:

| State | Segments | Index | PUT |
|---|---|---|---|
| Full | 220.6 MiB | 7.6 MiB | 507 |
| 42 s and 49 s after the deletion of 46,990 objects | 211.7 MiB | 17.4 MiB in 8 files, unchanged | 507 |
| 14 s after `max_write_duration` was set to 5 s, which starts checkpoints | 213.3 MiB | 6.5 MiB | 200 |
| With the fix: full | 225.5 MiB | 4.3 MiB | 507 |
| With the fix: 33 s after the deletion of 56,037 objects | 212.1 MiB | 4.8 MiB in 1 file | 200 |

The index was the cause. Each record that a compaction copies replaces an index row, and each segment's deletion
flushes an uncompressed file. RocksDB merges these at the eighth, and a store that refuses writes flushes no more. The
budget counts the index 1.5 times, so 12 MiB of replaced rows outweighed the 9 MiB that the segments had returned. The
simulated index has no replaced rows, so no simulation could show this.

A nearly full store with no segment to reclaim now has its index compacted, if the flushed files are an eighth of it.
A lower trigger for all nodes was not tried: it would add write amplification where space is no concern.
In one run with the fix, all 10 probes from 0 s to 69 s succeeded, and 419 objects of 256 KiB then fitted. The deletion
of all large objects freed their space between 28 s and 35 s later, which is the retention of 30 s.

Without the fix, writes did resume once a larger part was deleted: on 16 MiB nodes after half of the 1 KiB objects, on
32 MiB nodes after all, and on 64 MiB nodes that were 65% large objects.

The first version of the test failed with the fix, because its files had one key each. RocksDB takes those as disjoint,
and moves them to the last level without a merge.

## A cluster full of empty objects

On 32 MiB nodes full of empty objects, all deletions succeeded, but 256 KiB objects were refused 45 s later, with 10.4 MiB
of segments and 11 MiB of index. A tombstone is as large as the record that it replaces, and waited 6 to 12 hours for the horizon.

| Option | Outcome |
|---|---|
| Do not count tombstones toward the quota | Rejected by reading: the quota would not hold |
| A short `max_write_duration` while a node is full | Rejected by reading: one full node would fail the long uploads of all groups |
| Nodes report their oldest unlinked blob | Rejected by reading: a full cluster has many abandoned uploads, which look like running ones |
| Gateways report their oldest running write | Chosen. No safety rule depends on the timing of the horizon, so a lost report costs at most a 503 |

The early advance is limited to full nodes, because each checkpoint fences its group and can interrupt a conditional write.
