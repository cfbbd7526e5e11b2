# The CPU cost and the scale of the store's index

## Problem

30,000 small writes/s on 12 nodes are 60,000 log records/s for one event loop, which leaves the store
about 5 us per record, and about 3 us per read. It took 23 and 19 us. A new write made three RocksDB gets,
all for absent keys, and the cache of 3.3 MiB held a few thousand writes.

All figures are measured on a 32-core virtual machine (AMD EPYC, ext4, real syncs) **at load averages of 65
to 160 from other work**, where a cache miss is very expensive. They compare options; they are not results.

## What each change gains

`./dev bench store`: 40,000 writes of 512-byte pieces in 200 shards, a 1 GiB quota, batches of 128, uniform
and verified reads. The variants ran at the same time, three times. Each cell is the range of the event
loop's CPU time in us, with the log's encoding and the block's `pread`. "Cold" follows a pass over 64 MiB.

| Variant | New key, per record | Overwrite, per record | Read | Key state | Cold read | Peak MiB |
|---|---|---|---|---|---|---|
| Before (0e1649a) | 22.6-24.4 | 35.6-37.0 | 18.9-19.9 | 4.2-5.8 | 135-196 | 50 |
| New tables (8df13d7) | 9.5-11.7 | 10.7-16.2 | 3.8-4.8 | 0.3-0.4 | 55-77 | 69 |
| And a thread for the memtable | 6.8-8.6 | 8.8-11.5 | 3.9-4.8 | 0.3-0.4 | 50-65 | 72 |
| And the options below, and the log's journal | 7.7-8.2 | 9.6-11.7 | 4.8-5.1 | 0.4-0.5 | 35-53 | 78 |
| The last, with a cache of 3.3 MiB | 8.7-9.1 | 16.0-18.5 | 14.1-15.0 | 4.0-4.6 | 121-133 | 58 |
| The last, reading RocksDB for an absent key | 8.6-9.6 | 9.9-11.4 | 4.3-5.2 | 0.4-0.5 | 49-61 | 77 |
| The same, also for a new id | 9.2-10.0 | 11.7-12.3 | 4.6-5.0 | 0.4-0.6 | 46-59 | 82 |

So reads gain mostly from the size of the cache, and writes from the tables. The tables changed together,
and their parts were not measured apart:

- A flat hash table of slots that hold the key and the value, with second-chance eviction. Dirty slots are
  sorted only by a scan or a write-back.
- The record stays encoded, and one extent, link or version is inline.
- The sets are never read: the caller knows the membership. A staged write joins and leaves the garbage set
  in an append-only queue.
- Changes of the summary tree are queued, and summed per leaf.

The thread moves work and saves none: the other threads took 4.5-5.0 us per record before and 5.3-6.4 now.
**The targets of 5 and 3 us are missed on the loaded machine.** With 200,000 writes, which exceed the cache
of a 1 GiB quota, a record takes 10 us and a read 16. A cold single write takes 141-181 us per record, against
184-227 before, and includes the hand-off to the disk's thread. On 12 real nodes at 3,000 requests/s of
`archive-mix`, applying records and lookups were 14% of the event loops' samples.

## RocksDB's options

450,000 writes, one run of each at the same time. The event loop took 10.0 to 10.1 us per record in all.

| Memtable, level-0 files, level base | Other threads, us per record | MB written, with the log |
|---|---|---|
| 4 MiB, 4, 32 MiB (before) | 10.5 | 1,380 |
| 16 MiB, 4, 32 MiB | 9.6 | 1,077 |
| 16 MiB, 8, 128 MiB (chosen) | 8.7 | 799 |
| The same without concurrent memtable writes | 8.8 | 799 |
| Universal compaction, 16 MiB, 8 | 8.5 | 681 |

Universal compaction can need twice the index's space, which the reserve does not cover.

## Small pieces in the index or in segments

Commit b79bed4, reverted, also keeps a piece of up to 4 KiB in its entry, so that a read makes no system call.
The segment still has it, as the log. Each cell gives segments, then the index:

| Writes, piece | New key, per record | Read | Cold read | Peak MiB | MiB written |
|---|---|---|---|---|---|
| 40,000, 512 B | 7.7-8.2; 7.9-9.1 | 4.8-5.1; 2.6-3.8 | 35-53; 24-35 | 78; 119 | 112; 140 |
| 40,000, 2 KiB | 8.7-9.3; 10.3-11.7 | 5.0-5.8; 8.8-10.1 | 49-53; 92-121 | 84; 174 | 154; 349 |
| 200,000, 512 B | 10.1-10.4; 10.5-11.1 | 15.7-16.2; 15.0-17.1 | 108-193; 122-162 | 139; 158 | 604; 934 |

The index wins only while all of it fits in the cache, and the pieces end that sooner. Segments stay. With a
cold page cache the index should save one disk read in three; that was not measured.

## Lookups that wait for the disk

A lookup runs on the event loop. A hand-off to a thread costs more than a lookup in the page cache, so the
index times its lookups, and requests prefetch their key on a thread only while they are slow. The prefetch
returns nothing, so it cannot race with a mutation. With 2 million pieces and a dropped page cache, 16,000
reads at a concurrency of 16 took 6.2, 6.3 and 6.7 s without it, and 2.5, 2.7 and 2.6 s with it.

## Scale

`./dev bench node-scale --pieces 2000000 --fill-rate 30000`, and `--pieces 20000000 --fill-rate 15000`:
pieces of 16 bytes in 200 shards, with the files dropped from the page cache before each restart. Four runs
on each store. Sync, catch-up and barrier are the store's calls for them, without a network or a node process.

| | 2 million | 20 million | 150 million, extrapolated |
|---|---|---|---|
| Peak memory while filling, with a full cache (one run) | 382 MiB | 488 MiB | 1.2 GiB |
| Index on disk | 674 MiB | 6.6 GiB | 50 GiB |
| Clean restart to the first read | 49-95 ms | 82-115 ms | 2 s on a full 16 TB disk |
| The same after `SIGKILL`, with the longest replay | 320-461 ms | 442-838 ms | 3 s |
| Sync of 10,000 missed writes | 203-557 ms | 535-814 ms | |
| Catch-up of 10,000 missed writes | 350-577 ms | 527-715 ms | |
| Barrier with 200 writes in flight | 31-79 ms | 39-47 ms | |

In the three alternating pairs, ten times the pieces made the sync 1.2 to 1.5 times as long and the catch-up
1.0 to 1.2 times. A likely cause, not confirmed, is that more index files are opened. Memory grows by 6 bytes
per piece, for RocksDB's filters and block indexes.

These stores have under 40 segments, and a start opens each. With 8,760 segments, as on 2.3 TB, and their
inodes cached, a restart took 0.32 s, and 1.1 s after `SIGKILL`. The extrapolation uses that rate, which a
hard disk will not reach.

## No gain, or not tried

- Huge pages for the heap (`MALLOC_CONF=thp:always`): reads were 10% faster in two runs, writes and cold
  operations showed no consistent change, and memory rose from 75 to 117 MiB.
- A write-back only at each flush would insert into an empty memtable, but block the event loop for tens of ms.
- Not built: a reply that carries the encoded record, and a pointer from a key to its write.
- The flush interval is unchanged.
