# H104: repairs waste their work

**Found by** model-run testers of repairs and of large objects, on 0.4.0. The last two rows were found in the simulator during the fix.

| How it showed | Cause | Fix | On real processes afterwards |
|---|---|---|---|
| One full node with a backlog of 130 MiB made an idle cluster move 340 to 400 MB/s without end | Every group decoded its backlog each 3 s, and only the store refused it | A shard remembers the first refused write, and the node the free space at its last refusal. A scan stops at that write until the space has grown | 0.1 MB/s |
| With a bucket deletion every 2 s, the drain of a hard disk moved 48 of 320 MiB in 76 s, and read 2.8 GiB | Each deletion fences all groups, and `PieceSource` discarded what it had read for a stale request | Only a response that lacks a block needs the fence | 320 MiB in 12 s; the disk read 525 MiB, its clients included |
| With 400 linked copies of an object, moving 7.5 MiB read 3 GiB | The read-back verified a blob once per link. The transfer also fetched it once per link, while its first batch was in flight | The read-back lists a linked blob once. A scan waits for its batches before it adds a blob again | 26 MiB |
| A leased node decoded all 20 MiB of a bucket that was renamed by copies | It dropped the deleted bucket before it had pulled the tails that link its blobs | The drop waits for the missed records | 0 MiB |
| The same after a partition | The first fix waited only for shards that had not synced since the start | It also waits while the node is down in the map | |
| The same for an object that is copied, and deleted in a later range of 71 minutes of the hash tree | A pull takes the latest range first, so the tombstone precedes the tail | A pull stores the tombstones of blobs from 1 MiB last, like those of uploads | |

**Tests.** `WastedRepairTest` has one case per row, and each failed without its fix. `test_move_reads_a_linked_piece_once` checks the third on processes.

## Options and wrong guesses

- **Check the space before every fetch,** as the tester proposed. But a full node must still fetch to prove that a refused or lost write can be skipped, or its slots
  would stay unavailable just when clients need to delete. A write that was decoded and then refused needs no such proof.
- **Remember the free space per shard.** One freed segment would let every shard decode again. With one value per node, the first new refusal stops the others.
- **The first version waited only while `is_full`.** That flag means no room for a client's record of 132 KiB, and a repair stores up to 1 MiB. The simulated node
  refused every piece without it, and still read 1.2 GB in 30 s.

## Costs

- A full node left a small piece unfetched for 10 minutes although it fitted, because another shard's larger one was refused. A refusal now holds only for pieces that are at least as large.
- A source reads for a stale request that it refused before. A batch with one absent block is still discarded after a fence.
- The read-back keeps one set entry per linked blob of a shard.
- A node that is pulling its records keeps the records of a deleted bucket for up to 10 minutes longer, unless it is full.
- A pull looks up the key of each saved tombstone, and fetches that of a large object twice, besides listing the leaf of that object. If the source of a copy is overwritten instead of deleted, the pull can
  still free its piece first, and then decodes it once. Deferring overwrites would let an upload's tombstone precede its completion.

A model-run review found that the wait for the whole catch-up let a half-full node fill its disk beside the deleted bucket, for 31 s. It now waits only for the records.
`DeletedBucketIsRemovedBeforeTheMissedPiecesArrive` shows that. Waiting for `is_synced` was not enough: a node that returns from a partition stays synced.
