# Index reads off the event loop

## Problem

With 3 million objects, a cold page cache and disks capped at 150 operations/s, one LIST page marked all 12 nodes
down: each listed key was a synchronous RocksDB `Get` on the event loop, so no heartbeat left the node for 7 s.
250 new writes/s did the same to three nodes. Only client reads and writes prefetched, and only after slow
lookups had already blocked the loop.

The simulator missed it because its index was a `std::map` that cost no time, and every simulated index fitted
into the store's cache.

## Options

| Option | Outcome |
|---|---|
| Make each lookup a coroutine | Rejected. Each suspension would split an atomic step of the catalog or of a fenced request, and a hit would allocate a frame. |
| Read with `kBlockCacheTier`, warm RocksDB's cache on a thread, and retry | Rejected as the only mechanism. A step whose blocks are evicted between its runs never ends. |
| The same first attempt, but the step owns the rows that threads read for it | Chosen. Each round adds rows, so a step ends whatever the caches' sizes. |
| Discard a step's rows when a write-back touches them | Rejected by reasoning: on a hard disk a page takes longer than the interval between write-backs, so a listing of a busy bucket would starve. The write-back is applied to the rows instead. |
| An undo log, so that a mutation that misses can be rolled back | Rejected. It would copy every modified entry of every write, also on a node whose index is in memory. |
| A read-only function that predicts each mutation's reads | Chosen (`mutation_reads.cc`). It is skipped while the whole index is cached. A wrong prediction costs a blocking read, never a wrong result, and the simulator aborts on it. |

## What went wrong

- RocksDB 7.8 can answer a `kBlockCacheTier` lookup in a file that is not open with success and an empty value. No
  looked-up value is empty, so that counts as a miss.
- The application of a batch trimmed the caches after each record, which would evict what the step had loaded
  for the next one. They are now trimmed after the batch.
- The summaries' deltas were applied at the write-back, where their lookups blocked. They are now applied before
  their ranges can be evicted.
- The first scenario gave the nodes a cache of 64 KiB, in which the current summary ranges of 16 groups did not
  fit, so each write cost several reads. That overloads the disks, so the scenario has 256 KiB. But the overload
  also marked nodes down 20 times: the log's reads queued behind those of thousands of requests, which looked like
  a stalled disk. Now a node has 12 reads of requests in flight, the log's reads overtake the others, and each
  counts as progress. `ColdIndexTest.OverloadMarksNoNodeDown` keeps that case.
- `Index::apply` could block too, on the previous batch when RocksDB's flushes were behind. The write-back is now
  postponed, and the log waits asynchronously once twice the usual changes have accumulated.

## Large uploads

The tombstone of an upload removed all its part writes in one step: 10,000, and more with retries. Removing them in
steps before the tombstone would let a pull miss both a part and its successor. So the tombstone comes first, and a durable mark
lets the parts follow in steps of 128. Owners differ for that time, which is harmless: each refuses the parts of a closed upload.

Three steps still grow with an upload, up to S3's 10,000 parts: linking the blobs of a completed object, freeing them, and
adding or collecting an open record while its parts are stored.

## Counters

An underflow of a counter of the index stops the store with `kCorruption` instead of aborting. An abort would
repeat at each start, because the wrong counter is stored, while `kCorruption` rebuilds the index from the log.
