# The gateway's CPU time, its relay and its hedging

## Problem

At 35,000 requests/s of `documents` on 240 nodes, one gateway used 6 cores; the goal was 3.5. Four gateways each started the threads of a
whole machine, and saturated below the peak. The relay threads were never simulated.

**Four gateways became 14% cheaper. One gateway, with or without its cache, and the 12-node workloads did not, so those goals are missed.**

## Method

One cluster ran on a 32-vCPU AMD EPYC virtual machine with other work paused. Each variant started new gateways and a new bucket, and ran
`s3load` for 3 s. `documents` had 6,000 or 10,000 objects, so more of its reads are first reads than in a cycle. CPU time is from
`schedstat`, in us per request; the machine has no performance counters. Figures are of single runs, and equal runs differ by up to 9%.
No response was wrong or stale. Six runs in which the host took a third to half of the vCPUs were discarded.

The commit "Try relays in the event loops, longer delays and a heap in huge pages" has the switches.

## Where the time goes

| Share of the gateways' time | One gateway, 35,000/s | Four gateways, 18,000/s |
|---|---|---|
| `sendmsg`, with the loopback delivery | 34% | 35% |
| Of that, waking the receiver; zeroing socket pages | 10%; 4% | 10%; 1% |
| `recv` | 6% | 10% |
| `epoll_wait`, wake-ups between threads and other kernel time | 9% | 6% |
| User code | 51% | 50% |
| Of that, libraries without symbols, such as MD5 and SHA-256; `memmove` | 4%; 2% | 2%; 2% |
| Of that, the largest other function | 1.6% | 1.1% |

So the kernel alone takes 3 of the 6 cores, and hashing and copying another 0.4. At the present number of messages, 3.5 cores would leave
0.1 for all other code. The hottest user functions are those that first touch a connection or a suspended request, which suggests cache misses.
A small write needs 24 calls and an uncached read 8. With four gateways, each has a call for a node only every 6 ms, so few calls share a message.

## Who owns the connections

240 nodes on tmpfs with a commit interval of 12 ms, one gateway on 9 CPUs, 25,000 requests/s. These are not durable-write figures.

| Variant | Gateway | Nodes | Packets | GET p50, ms |
|---|---|---|---|---|
| Before: 6 event loops, and 3 relay threads that block for up to 2 ms | 222, 242, 225, 242 | 318 to 342 | 9.1 to 9.4 | 6.1 to 10.0 |
| No relay: 9 event loops with their own connections, polling once per ms | 258 | 402 | 15.1 | 10.9 |
| 9 event loops that each own a ninth of the connections | 279, 257 | 339, 343 | 9.0 | 7.2, 7.0 |
| The same, polling once per ms | 245 | 341 | 8.7 | 11.3 |
| 6 such event loops, nearly saturated | 219 | 331 | 8.4 | 11.7 |
| 3 relay threads that never block | 264 | 355 | 9.1 | 7.5 |
| 3 relay threads that block for 1 ms, with the small changes below | 229, 222 | 336, 316 | 8.6, 8.4 | 8.5, 11.1 |

The guess that the relay's thread hops are the waste was wrong. Without the relay, both sides pay for more messages. A relay thread that reads
each reply at once costs 15% more and showed no shorter reads, so it still blocks while it delays calls.

The relay is now one class per thread on `Runtime`, so half of the simulator's seeds run it. The blocking of a relay thread is not simulated,
because the simulated threads share one event loop. A gateway with fewer than 4 event loops, or with up to 5 CPUs of its own, has no relay threads.
`dodeca local` now divides the gateways' CPUs among them.

## First results, with a faulty relay

240 nodes on the disk, with a commit interval of 12 ms. Latencies are p50 and p99 in ms.

| Load | Variant | Gateways | Nodes | Packets | GET | PUT |
|---|---|---|---|---|---|---|
| 30,000/s | Before | 209 | 333 | 8.2 | 7, 27 | 32, 50 |
| | New relay | 207 | 341 | 7.5 | 8, 32 | 37, 56 |
| | And the heap in huge pages | 214 | 349 | 7.5 | 10, 35 | 39, 67 |
| 20,000/s, no cache | Before | 303 | 574 | 11.9 | 15, 39 | 32, 81 |
| | New relay, huge pages | 257 | 558 | 10.9 | 18, 49 | 35, 58 |
| | And reads delayed by up to 6 ms | 255 | 541 | 10.6 | 18, 39 | 35, 51 |
| 20,000/s, 4 gateways | Before | 418 | 594 | 18.9 | 18, 60 | 43, 82 |
| | 2 CPUs and 2 threads each, huge pages | 328 | 606 | 18.5 | 13, 45 | 30, 63 |
| | And reads delayed by up to 6 ms | 326 | 630 | 17.3 | 15, 47 | 31, 56 |

The saving without the cache was a bug. The relay thread blocked before its connections had written, so each message left one interval late.
Alternating runs exposed it by the writes' median, which a single run had let us blame on the disk:

| 20,000/s without the cache | Gateway | PUT p50, ms |
|---|---|---|
| Before | 322, 313, 311 | 33, 31, 30 |
| Faulty, with a deadline for each peer and an interval of 1 ms | 300 | 39 |
| Faulty, sending to all peers every 2 ms | 278, 285 | 42, 41 |
| Faulty, every 1 ms | 305, 300 | 35, 35 |

## Results

The relay now sends to all peers at once, writes, passes on the replies that have arrived, and only then blocks. These runs alternated on the disk,
with the nodes' default commit pacing.

| Load | Variant | Gateways | GET p50, ms | PUT p50, ms | PUT p99, ms |
|---|---|---|---|---|---|
| 30,000/s | Before | 205, 230 | 6, 10 | 28, 36 | 42, 71 |
| | After | 228, 230 | 9, 10 | 34, 34 | 58, 57 |
| 20,000/s, no cache | Before | 316, 322 | 17, 17 | 32, 30 | 44, 45 |
| | After | 306, 319 | 16, 17 | 31, 32 | 45, 49 |
| 25,000/s, 4 gateways | Before | 362; earlier and with steal, 385 | 78; 145 | 114; 182 | 170; 319 |
| | After, on 2 CPUs each | 313, 312 | 25, 24 | 49, 45 | 91, 80 |

The four gateways used 7.7 of their 8 CPUs. `dodeca local` gives them 9, which was not measured.

**A full read now leaves its version clean**, by a request that includes the validation. It saves the 6 calls of a key's second read.
Its [prototype](witness.md#four-gateways) took the owners' validations from 22% to 10% of the reads, without a measurable change of the CPU time.
This version was not measured by itself: the build that was meant to lack it used it too.

## Small changes, and changes without a gain

Three gateways ran at the same time against 72 nodes on a busy machine, three times, so they shared its noise.

| Variant | Gateway | Kept |
|---|---|---|
| The new relay | 287, 291, 262 | |
| Three suspended coroutines fewer per idle connection, no probe of idle peers, prefetched batches and a flat cache table | 273, 292, 252 | Yes: 3% together, and 2% for `small-get`. Each alone is below the noise |
| And the heap in huge pages | 280, 269, 252 | No. A first single run had suggested 12%, and no later one confirmed it |

Leaving a connection's expiry timer running would save about 1% by the profile, but wakes idle processes.

Uncached `small-get` on 12 nodes, in a closed loop for 1.5 s:

| Variant | Requests/s | Gateway, nodes |
|---|---|---|
| Before | 73,600; 78,100 | 117, 96 |
| **12 event loops and 4 relay threads (chosen)**, with huge pages | 79,900; 79,100 | 116, 98 |
| No relay threads, with huge pages; without them | 72,800, 75,100; 75,300, 73,500 | 118, 102; 118, 100 |
| 8 event loops, no relay threads | 68,100 | 100, 101 |
| No relay, with 12 event loops; with 8 | 72,100; 78,400 | 113, 125; 85, 108 |

## Not built

- Decoding only one of a read's 8 equal records. All 8 are 3% of the profile.
- Unix sockets between local processes. They would improve the benchmarks and no real cluster.
- Fetching a missed object from another gateway's cache, with one call instead of 8. Gateways would need each other's addresses and a port.
- Profile-guided optimization, which suits a flat profile. It needs a stored profile or a second build.

## One hedging mechanism

A repair now collects its blocks in an `OwnerRound`, and `HedgePolicy` is the latency estimator of both. Before, it asked all other
holders after 200 ms without a reply. Now it replaces only an overdue request, after a delay of 0.2 to 1 s that follows the repairs' latency;
an urgent repair keeps 200 ms. The round is exhaustive, because replies without blocks prove that a row is lost. The aim was one
mechanism, and its speed was not measured.

## The slow `large-put` with the cache

One run had reached 26 requests/s with the cache and 77 without. A gateway with the cache and one without it now uploaded to one cluster at the
same time, three times, on a busy machine and at about 10 requests/s each:

| | Gateway CPU, ms per request | PUT p50, ms |
|---|---|---|
| With the cache | 70, 71, 68 | 352, 246, 188 |
| Without it | 67, 69, 70 | 262, 291, 219 |

The cache makes no difference, and by the code it copies no byte of an upload above 512 KiB. That leaves the disk, whose sequential rate on this kind
of host has fallen from 1,550 to 420 MB/s after 32 GiB of writes. The slow run itself was not reproduced.
