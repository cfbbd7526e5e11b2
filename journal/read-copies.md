# Read copies

## Problem

Each gateway has its own cache, so four gateways missed 14 to 34% of the reads of `documents`. A miss cost 8 calls and, on hard disks, 8 seeks.
[The model](read-copies-model.md) has the rules C1 to C7, by which the witness vouches for a copy on one node, and
[the protocol](../docs/protocol/read.md#read-copies) has them as built.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When a copy arrives | With the stage: the home cannot know that the version is saved, so a second message must follow the commit, and the bytes delay the stage. Only after a miss: the first read of each key costs 10 calls instead of 8, and those are 30% of the first 10 s (calculated), which is the window that decides a run | After the commit, as one message with the mark, and also after a miss. Only this option was built. It adds one call to a write's 24 to 36, and 15 KB to its 37 |
| Its checksum | The writer's 12 block checksums tie a copy to a layout, and the record would have none | One CRC-32C of the record and one of the content, by the writer or by a reader that has just verified the blocks |
| Marks in the gateway's cache | Cursors per entry, and a table of positions per feed: 5 times the memory, and 5 cache misses per read | A confirmed mark becomes a `CleanMark` with a mask of the feeds that were clean. That is C5, and the mask is C7 |
| "Was the key announced since this cursor?" | A table of slots has false positives, and a scan takes 20,000 comparisons under the mutex | `FeedWindow`: hash chains in a ring, exact, for gateways and homes |
| A key that is being written | Home, validation and full read in sequence are 3 round trips for about 5% of the reads, which is the p99. A home that holds the call until the copy arrives looks stalled to other reads | The gateway goes straight to the owners for 15 to 30 ms after an announcement |
| An idle cluster | A miss at the home adds a round trip | Homes without a disk are asked only while the witness is in use |
| The hedge | By a percentile, it turns 1 call into 9 for every read of an overloaded cluster | By the home's silence. The second home has a budget of one read in 8 |
| The index on disk | In memory: 450 MB for 25 million copies, and a scan at each start. A second RocksDB: threads, and a sweep for evicted rows | A hash table in a file on flash, whose entries expire with their segment. Nothing needs recovery, because the reader verifies |
| The share of the flash | A fixed part of the quota would make a node full whose flash just holds its index | The store demotes small pieces as if the copies were its live bytes, and the copies take what that frees |
| Marks on disk | They would need an entry in memory, or a write per announcement | None. A copy from disk is validated by 6 owners, whose indexes are on flash |

Wrong guesses:

- The age of an announcement first advanced only with rounds. A gateway whose reads all skipped the home began no round, and skipped it forever.
- Only layout 0 was copied. A copy is in the object's order, so the layout does not matter.
- C5 looked cheap. Unfiltered, 1,000 homes at 43,000 writes/s would take about 200 MB/s from each monitor (calculated). So they pause above 6 million
  announcements/s, where a miss costs 7 calls, of which one has data. No test reaches that limit.

## Forwarding between gateways (calculated)

A gateway could send each read to the one that caches its key. That is the same work as a home's call: one request, and the whole object in the reply.
But it is needed for 3 of 4 reads with four gateways, and for nearly all with more, while a home is asked only after a miss: for 26 to 46% of the reads,
overwritten keys included. Both of its ends run on the gateways' 9 CPUs, which are the scarcer ones. A miss of the shared cache still costs 8 calls and seeks,
and gateways would need a membership and a failure detector. It wins only in memory, which holds each object once.

## Measured

"Off" is the same commit with `uses_read_copies = false`. No response was wrong or stale.

A machine of 32 vCPUs at a load average of about 100, so its latencies mean nothing. `steady-load --no-gateway-cache` with 24 nodes, 20,000 objects and
2,500 requests/s on 4 CPUs, three alternating runs, in CPU us per request:

| | Reads of one call | Full reads | Gateway | Nodes | Monitors |
|---|---|---|---|---|---|
| Off | | 100% | 205, 230, 231 | 447, 482, 505 | 25, 26, 28 |
| On | 95, 92, 94% | 2.8, 3.6, 3.2% | 208, 201, 206 | 394, 395, 408 | 42, 38, 42 |

The same with `--gateways 4 --gateway-threads 1` and their caches. The shares include the cold start:

| | No call | One call | Validated by owners | Full reads | Gateways | Nodes | GET p50, ms | GET p99, ms |
|---|---|---|---|---|---|---|---|---|
| Off | 36 to 38% | | 24 to 25% | 38 to 39% | 340, 394, 386 | 490, 539, 552 | 15.6, 12.9, 13.8 | 54, 35, 36 |
| On | 43 to 44% | 41% | 9 to 10% | 6 to 7% | 344, 349, 368 | 483, 487, 522 | 10.4, 9.2, 11.0 | 70, 38, 67 |

The p99 was worse in all three pairs, and that of the writes in two. The nodes save less than the calls suggest, because at this rate their cost is in the writes and the polls.

The same machine, `hard-disks --objects 50000 --cold-percent 80 --warm-up 20 --duration 50`, modelled, with one run off and four on:

| | Requests/s of 1,750 | Errors | Seeks/s of one disk | Worst read p99 |
|---|---|---|---|---|
| Off | 523 | 30,004 | Saturated | 60 s |
| On | 1,747 or 1,748 | 0 | 59, 69, 60, 68, at 50 to 58% of its time | 225, 128, 120, 115 ms in the cold first window; 57 to 78 ms in the three windows of the maintenance |

The writes, which need no hard disk, had a p99 of 44 to 90 ms in those three windows. So the machine's load may explain a part of the excess over 50 ms. No run was on an idle machine.

One run of `steady-load --no-gateway-cache --rate 25000 --duration 40` on 240 nodes and 32 vCPUs served 24,966 requests/s without an error, 91.5% of the reads from copies.
The gateway took 176 us per request and the nodes 343. The worst p99 was 647 ms for reads and 721 ms for writes, while the host withheld 139 s of CPU time.

## Removed rules

`tools/remove_rules.py` has 8 removals for copies, and each fails a directed scenario with a stale read: the mark's `witness_epoch`, the announcement in the gateway's
window, a gap in the home's feed, the home's removal of a cursor, a delayed mark, the mark's tag, the cursors before a validation, and the staged check of a commit.
The witness's scenarios run with copies too, and fail without the confirmation of the voters, the seal check or the majority of feeds. C7 has a unit test. Three of four
random seeds use copies, and those with fast directories keep them on disk.

## Open

- No maintenance cycle was run with copies off and on, and one client on an idle cluster was not timed.
- A full read makes no mark, so the next read of that key asks 6 owners. `ReadResponse` would need the staged flag.
- Conditional writes, deletions and completions send no copy. The next read replaces the outdated one, at the cost of up to 15 calls.
- A filtered feed needs the placement hash in each announcement, and a rule for a home that has lost its group.
- A node on a hard disk without flash keeps copies only in memory.
