# A cheaper catch-up: pieces from read copies, and fewer calls per sync

## Problem

The window of the rack's return was the worst of the maintenance cycle. A profile of all 260 nodes showed their 22 CPUs saturated for 6 s, with 54 additional core-seconds:
4.1 cores in the returning nodes and 5.5 in the sources. About 2 of the latter were the 8 lookups and reads per piece, and 0.5 of both the descent of the hash trees.
[Pacing](scheduler.md#measurements) only spreads that cost.

## Options

| Option | Outcome |
|---|---|
| [Parking](background-cost.md#decoding-or-parking) a down owner's pieces on another node | Measured earlier. It moves the cost into every write of the absence |
| Cheaper reads at the sources | Not built. The profile of a read is flat, and half of it is the kernel's copy |
| Fetching whole read copies with `GetCopyRequest` | Not built. It needs no new method, but still sends 8 times the bytes, and changes the homes' eviction order |
| **The home encodes the missing block from its read copy** | Chosen. 97% of the cycle's objects have at most 64 KiB, and their writers already send those to a home |
| Collecting the requests to one home across shards | Not built. By arithmetic, a delay of 1 s would halve these calls, which are about 4% of the cost |

A block from a copy has checksums that the home has computed, not the writer. The chain is still unbroken: the sender's checksum covers the record and the bytes, the
record names the blob, and the encoding is deterministic. Gateways serve the same copies to clients on the same evidence. The tests compare the checksums with the writer's.
Only a catch-up asks, because the objects of a rebuild are mostly old. A miss costs one more round trip per batch.

## Measurements

60 nodes with 205 shards each on 4 shared cores. A rack of 5 misses 31,000 writes of `documents`, and returns to an idle cluster. These are single runs under `perf`, on a machine that other
work loaded, so the two runs of the first row differ by half. The shares and the counts are more reliable than the times.

| Each on top of the last | Core-s of the sources, of the returning nodes | Sources' share in `preadv`, in listing children | TCP segments | Context switches |
|---|---|---|---|---|
| Before, twice | 3.6, 2.0; 5.3, 2.9 | 19%, 4%; 16%, 5% | 92,000; 98,000 | 50,000; 51,000 |
| Pieces from read copies | 3.1, 2.4 | 4%, 7% | 85,000 | 60,000 |
| The three changes of the sync below | 2.5, 1.8 | 6%, 0.6% | 71,000 | 43,000 |

The copies trade reads for calls. A shard's 30 pieces lie on all 11 homes, and most shards still have one larger object, which needs the 8 sources. Encoding is then 15% of the sources' time.

| Change of the sync | Saves per shard (counted from the code) |
|---|---|
| The root's reply carries the newest path of the tree | 2 calls |
| A summary table that is wholly in memory lists children without an index cursor | 6 cursors. A node that starts with a large index does not load that table, and gains nothing |
| A leased node asks for all summaries before its first turn | With 240 peers, about 10 of 11 messages |

These three were not run separately.

## What remains

The returning nodes' own cost hardly changed: 30 records and 30 pieces per shard, each applied to the log and the index, and a fifth of their time in first touches of memory.

A model-run review found a mistake in the shared summaries: they arrive together, so the fastest peer became the source of every shard's records, 643 kB against 74 kB from each other.
When it froze, the catch-up took 6 s instead of 2.7. A leased node now selects by the group among the owners with equal hashes, and takes 4.3 s: a source that freezes after its summary is still asked.
