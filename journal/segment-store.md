# The segment store

## Problem

A node must hold 150 million pieces, restart without a scan, and share one test disk with 259 other
nodes. A RocksDB get or put costs about 10 us, and a small write reaches the store two or three
times (stage, commit, saved), so the number of index operations decides its CPU cost.

## Decisions

The rejected options were rejected by reasoning; only the chosen design was built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to update the index | A write-back cache for every table, applied atomically with the log position. Scans merge it with the cursor. | One batch per group commit: at a node's real load a batch is one record, which would put the entry, the key, 3 summaries, the shard, the segment and the position. Writing back before each scan: reconciliation scans all the time. |
| Where a blob's extents live | In the entry of the write with the same id | A table of blobs: one more get and put per write |
| Torn or corrupt? | Do not distinguish. Skip to the next position-dependent marker, and start a new segment after each restart. | Stop at the first bad record: one flipped bit drops all later records. |
| Removed shards in a rebuild | A generation in each record, and one live record per group | A removal record alone: compaction moves it behind the next shard's records, which it would then delete. |
| Retention of freed blobs | In memory, pinning segments | In the index: more operations per overwrite, for 30 s of benefit after a restart |
| Client before background | One ordered log, with at most 16 MiB of background bytes queued | Two queues: mutations would not take effect in their order. |
| Tombstones of the incomplete set | A counter, a lower bound per shard, and no put for a member that leaves before the write-back | Relying on RocksDB's compaction |

Details that look optional and are not:

- The later copy of a row replaces the earlier. Discarding a corrupt block is not logged, so with
  "first copy wins" a replay would drop the acknowledged repair.
- `verify_block` checks one of a block's 12 checksums, so the other 11 have their own checksum.
- An extent counts 96 bytes more than it stores. Otherwise a segment of tiny relocated blocks looks
  sparse because of its record headers, and a nearly full disk compacts it forever.
- A batch that fails is truncated. After `ENOSPC`, a refused shard removal could otherwise be
  replayed ahead of acknowledged writes. After a failed sync, the next process would replay pages
  that are readable but not on the disk.

## Measurements

A scratch program on `LinuxRuntime` and RocksDB: AMD EPYC virtual machine, ext4, real syncs, glibc
malloc, warm page cache, load average 16 to 19 from other work. 200 shards, 200,000 keys, 1 KiB
blocks. The ranges cover three runs. CPU includes encoding the row in the program; "process" adds
the I/O and RocksDB threads.

| Operation | Concurrency | Event loop CPU | Process CPU | Index gets | Puts | Deletes |
|---|---|---|---|---|---|---|
| New key: stage, commit | 64 | 32-50 us | 45-67 us | 2.05 | 2.82 | 0 |
| The same, 1,000 writes | 1 | 105-156 us | 350-448 us | 2.00 | not amortized | 0 |
| Overwrite: stage, commit, saved | 64 | 98-122 us | 124-150 us | 4.89 | 4.36 | 0.99 |
| Read, uniform keys | 16 | 18-22 us | 18-22 us | 1.96 | 0 | 0 |
| Read, 1,000 keys | 16 | 2.3-2.9 us | 2.3-2.9 us | 0.01 | 0 | 0 |

Peak memory was 53-56 MB. Rebuilding the index from 21 segments (552,000 records) took 6.0-8.3 s.

The guess that the index dominates was wrong. RocksDB's own code had 17% of the samples of the
first 12 s, and the allocator about as much. Without batching, two syncs and their thread hand-offs
cost about seven times the whole batched write. That is the case of a node at its real load, so it
is the first thing to optimize. Nothing was measured beyond 200,000 keys.

## Tests

The property test passed 3,000 seeds once; the suite runs 30. Six defects were then inserted, one at
a time: no sync of a batch, no sync before a replay, no flush before a deletion, no pinning, no
relocation of shard records, and unconditional relocation. The tests caught five. The last one
revives a staged write only in a narrow race, which now has its own test.

## Unit tests on other seeds

The store's simulated unit tests use one seed. On 39 others, only `WriteJournalTest.IgnoresTheEntriesOfAnEarlierProcess` failed, on 13. That was no bug of the store: the test removed
a segment without a sync of the directory, so the power loss could restore it. It now syncs. `FullDirectoriesKeepTheirQuotasAndRecoverAfterDeletions` passed on over 70 seeds.
