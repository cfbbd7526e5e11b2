# H116: a gateway's connections took memory beyond its documented bound

**Fixed. Found by** a model-run check of each daemon's memory at ten times the usual counts. The manual gave a gateway `buffer_memory` plus `cache_size`, here 72 MiB. One thread, one run each:

| State of 15,000 connections, or 3,000 with TLS | Peak | KiB each | With TLS |
|---|---|---|---|
| Idle | 65 MiB | 2.5 | 21 |
| A GET each, at once | 247 MiB | 14 | 33 |
| An unfinished header of 16 KB | 355 MiB | 22 | 41 |
| A DELETE | 532 MiB | 34 | 51 |
| A HEAD that asks the owners | 773 MiB | 50 | 63 |
| A PUT that waits for its buffer, with 60 KB of its body | 1,197 MiB | 79 | 98 |

**Cause.** No pool covers a request's header, coroutines and first read, and each thread admitted 16,384 connections, also in a container of 1 GiB.

**Fix.** The limit of connections follows the memory, as the other defaults do: one per 128 KiB of a quarter of it. The manual counts them. `ConnectionsTakeAQuarterOfTheMemory` checks only that formula.

**Options,** by reasoning. Refusing requests beyond a count that follows `buffer_memory` would fail the 3,800 per thread that a stall of 1.3 s queues at the customer's peak.
Leaving them unread would make them count as held, so writes would get 503.

**Cost and limit.** A gateway with 8 GiB has 16,384 connections in all, instead of that many per thread. A first read can have 256 KiB, so waiting uploads without `Expect` can take twice the estimate (by reading).

**A fault of the fix,** which a model-run reviewer found. At the limit, a new connection replaced one whose next request was in transit, and that client replaced another. With 3,000 busy connections in 1 GiB, 98% of
the GETs got a close. A connection must now have been idle for 0.5 s. Otherwise the new one waits, and others end with their next response (`ActiveConnectionAtTheLimitEndsOnlyAfterAResponse`).
A flood of silent connections can so delay accepts, if it opens over twice the limit per second (by reading).

## The other counts

12 nodes and 3 monitors, one run each. No node was marked down, and no iteration of a node's event loop took over 0.05 s.

| Load | Gateway | Largest node | Largest monitor |
|---|---|---|---|
| 100,000 versions of one key, their listing and an audit | 63 MiB | 116 MiB | 28 MiB |
| 30,000 linked copies of one object, and their deletion | 118 MiB | 163 MiB | 28 MiB |
| 10,000 buckets with 200,000 objects, their usage, and 500 concurrent ListBuckets | 166 MiB | 121 MiB | 52 MiB |

The gateway's bound was 374 MiB. The manual gave a node 1 GiB, although the bounds of its caches and queues add up to more. It now gives their sum. No run has reached them all at once.
