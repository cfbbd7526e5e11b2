# The gateway cache

## Problem

A read sent 8 requests, each with an index lookup and a block read. At 30,000 reads/s on 240 node
processes, that was the largest consumer of CPU. Reads had to get cheaper and stay linearizable, with
several gateways that do not know of each other.

## How many owners validate a hit

| Rule | Outcome |
|---|---|
| 5 replies: they intersect the 8 owners of any version that was read | **Wrong** |
| 3 replies without a staged write: they intersect the 10 owners of any stage | **Wrong** by itself |
| 6 replies | Safe. The default |
| 3 replies, and a majority probe that confirms the map | **Wrong** after a monitor recovery, and [replaced](witness.md) |
| 3 replies, and a timed lease on the map | Not built: it makes safety depend on clocks |

The first two were the plan. Both count within one set of owners. But a gateway and some owners can be cut
off together, and those owners replaced. They stay synced under their old `changed_epoch`, and validate
the old version forever. The only fence is that a new owner syncs from 7 others, which leaves up to 5
unaware. A full read never had this problem, because 8 intersects 7.

The probe of the write path supplies the missing fact. A follower's applied epoch is not enough, since it
may hold a committed entry that it has not applied, so the reply now says whether it has unapplied entries.
A merge dropped that field once without a failing test; a test then checked it.

The short quorum costs each delete and empty write a second durable step, the staged record.

Two first attempts failed. Probes sent back to back cost the monitors 85 us per validation on 240 nodes;
at one probe per 2 ms and thread it is 13 us. And a probe timeout of 25 ms from the start of the read
disabled the short quorum under overload (10% of the reads used it, of 62% hits), so it now runs from the
owners' replies.

## What is cached

- S3-FIFO in up to 64 shards, each with a mutex that is held for one lookup. Locking, the relay's
  included, is 1.3% of the gateway's profile.
- Rows are copied once, because a slice of a 256 KiB receive buffer would pin all of it. Entries are
  charged by the allocator's size class.
- A row of a blob above 1 MiB is admitted on its second fetch, so one download allocates nothing.
- A hit needs the version and the first rows. Validating and then fetching would cost 6 + 8 requests.
- A failed validation also adds to a full read, so a key that changes more often than every fourth read
  skips it.
- At first, a write updated only a key that was already cached. Filling the cache from every write
  would cost each upload a copy, and let a bulk import replace the probation queue.

## Measured

All on one 32-core machine that other builds and tests kept at a load average of 60 to 150. That inflates
CPU per request and makes closed-loop rates meaningless, so only CPU and request counts are given, of
alternating runs on one cluster. The gateway was restarted before each run, so every cache started cold.
The switches and counters are in commit b52d1d4. CPU is in us per request, and includes
the idle cost of the processes.

240 nodes, the reads of `documents` over 4,000 objects, 16,000 requests/s for 5 s, 3 runs:

| | Hits | Node requests per read | Nodes | Gateway | Monitors |
|---|---|---|---|---|---|
| No cache | | 8.2-9.1 | 298, 365, 351 | 222, 236, 231 | 4 |
| 6 replies | 94% | 6.2-6.4 | 254, 221, 255 | 211, 194, 219 | 4 |
| 3 replies and the probe | 94% | 3.6-3.7 | 222, 198, 240 | 225, 209, 259 | 15-17 |
| The same with coalescing (1 run) | 92%, and 2.3% coalesced | 3.6 | 218 | 233 | 16 |

The guess that CPU follows the number of requests was wrong: requests share messages and wake-ups. Without
writes, the short quorum saves the nodes about what its probes cost the gateway and the monitors. It is
kept because it halves the load on the nodes' indexes, and the cost of the probes does not grow with the
rate.

With its writes, over 10,000 objects, the shared machine could not sustain the offered 14,000 requests/s,
so these single runs of 8 s show an overload:

| | Requests/s | Hits | Failed validations | Node requests per read | Nodes | Gateway |
|---|---|---|---|---|---|---|
| No cache | 5,837 | | | 10.1 | 729 | 268 |
| 6 replies | 6,780 | 70% | 6% | 9.0 | 625 | 234 |
| 3 replies and the probe | 7,886 | 69% | 7% | 8.0 | 655 | 247 |

Probes still timed out, so only a third of the hits used the short quorum. Hedges add to the counts: a
round of 3 earns a token as a round of 8 does. The maintenance cycle's size and rate were not measured.

12 nodes, 2 or 3 runs:

| Workload | Variant | Hits | Nodes | Gateway | Monitors |
|---|---|---|---|---|---|
| `small-get`, closed loop | No cache | | 81, 88, 86 | 104, 120, 111 | 1 |
| | No cache, spread over the parity slots | | 81, 88 | 107, 118 | 1 |
| | 6 replies | 87% | 41, 40, 39 | 100, 101, 95 | 1 |
| | 3 replies and the probe | 87% | 33, 33 | 98, 98 | 6 |
| 300 x 1 MiB, 600/s | No cache | | 1,058, 1,103 | 1,036, 1,111 | |
| | Cache | 91% | 444, 389 | 1,250, 947 | |
| 16 x 16 MiB, 50/s | No cache | | 10,800, 12,600 | 10,700, 13,333 | |
| | Cache | 89% | 2,133, 2,467 | 8,367, 9,067 | |
| `video` with 10 objects and no writes, 200/s (1 run) | No cache | | 4,777 | 4,513 | |
| | Cache | 92% | 1,127 | 3,170 | |

The large reads were measured before nodes sent blocks with `sendfile`.

- **The short quorum** gains about 3% on 12 nodes, and its 2 ms would limit a closed loop with few
  connections. It is off below 64 nodes, a threshold that was not measured.
- **Coalescing** was dropped. A read may join only a round that starts after its arrival, and the hottest
  key has few reads per round trip and thread. It saved 2.3% of the rounds, 1.6% without the cache, over
  50 times fewer keys than the maintenance cycle has.
- **Spreading** uncached reads over the parity slots gained nothing on 12 nodes, and was dropped.

## The gateway's profile

Of a cached 4 KiB GET: kernel 47% (half of it scheduling and wake-ups), RPC and rounds 16%, S3 semantics 6%,
the cache 5%, the allocator 5%, HTTP 4%, SigV4 3%. No function of the gateway exceeds 2.5%. The signing key
was already cached, and by the code a request takes one `recv` and one `sendmsg`. Only the copies of the access
key and the bucket and the formatting of `Date` were removed, under 1% of the profile and below the noise.

## Do the checks find a broken rule?

| Broken rule | Random seeds of 200 | Directed tests |
|---|---|---|
| 2 replies | 2 | Unit |
| Staged writes ignored | 2 | Unit |
| No owner needs to have the version | 49 | Unit, simulation |
| Probe ignored | 0 | Unit, simulation |
| 4 replies instead of 6 | 0 | Unit, simulation |

The first two passed all 200 seeds until a fault was aimed at them: it lets a cached read reach only the
owners that have missed a write. The last two were run before that fault existed.

With the right rules, 1,520 seeds passed. They had 131,738 hits, 26,635 short quorums, 103,981 failed
validations, and 41,814 extensions after a staged write and 4,116 after an unconfirmed map.

## Hot keys, and filling from writes

Counters on 240 nodes at 30,000 requests/s, in single runs, showed two costs.

**A cold cache** sent 11,100 reads/s to the owners in full, against 3,000 once it was warm. We had rejected filling
the cache from writes, for the copy and for what an import would evict. Now a write of up to 64 KiB enters it only
while a ninth of it is free, so it evicts nothing, and the copies end when the cache is full. The cycle's 200,000
objects fit into the cache, which a real archive would not, so its figures are also given without the cache.

**Most of the 3,000** were the hottest keys, whose validations met a write in flight: 1,100/s were rejected, 1,800/s
bypassed the cache, and 600/s wrote the record back, which is a durable round. A rejected read took 21 ms, with a p99
of 71 ms, where a hit took 9 and 25 ms. If the write belongs to the same gateway, the read now waits for it to enter
the cache. That is the old rule with a later lookup: the version is saved, and no reply had a higher tag. Accepting the
old version when 6 owners lack the new one was not built, since a commit reaches all owners within one round trip.

Both came with the [gateway's threads](thread-scheduling.md), and were not measured alone.
