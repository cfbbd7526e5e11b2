# The cost of a write on a node: bytes, requests and wake-ups

## Problem

On 240 nodes, the main job took 717 us of node CPU per request with four gateways at 17,500 requests/s, and the disk got 2.2 bytes per byte of
pieces. The goals were 360 us and 1.4. A node commits about 7 records, or 10 KB, every 12 ms. All figures are from a 32-core virtual machine
(AMD EPYC, Linux 7.3, one virtio queue, ext4 without a journal).

## Writing each byte once: built, and slower

A scratch program replayed 600 batches with the sizes of `documents` on a loop device, whose counters are exact. Each cell has the
bytes per byte of pieces, and the requests per batch, flushes included. The log alone has 1.10 bytes per byte.

| A batch becomes durable by | ext4 | XFS | ext4 without a journal |
|---|---|---|---|
| The journal, up to 256 KiB | 2.44; 2.0 | 2.43; 2.0 | 2.86; 3.0 |
| **The journal up to 32 KiB, else a sync of the segment (kept)** | 2.13; 2.1 | 2.03; 2.1 | 2.43; 3.0 |
| Up to 16 KiB, with an allocated segment | 2.03; 2.1 | 1.93; 2.1 | 2.31; 3.0 |
| Up to 8 KiB, likewise | 2.10; 2.4 | 1.79; 2.4 | 2.07; 3.0 |
| A sync of the segment | 3.79; 3.0 | 1.96; 2.8 | 2.25; 3.7 |
| A sync of an allocated segment | 2.82; 3.0 | 1.97; 2.8 | 1.96; 3.0 |
| A direct write of whole pages into an allocated segment | 2.62; 3.0 | 1.75; 2.0 | 1.75; 3.0 |

So the 2.2 is the log (1.1), the journal's copy in whole pages (0.9), and the partial pages and metadata of the syncs. The index and compaction hardly count.
A file system makes new blocks durable only with a write of its own metadata, which is at least a page. With batches of 10 KB, that costs about as much as
the second copy, and more on ext4. **No variant gets below 1.75, so 1.4 is missed.** It needs batches three times as large, or blocks that were written before, which
a growing store lacks. The guess that all these bytes are new blocks for the host was wrong too: the journal's are overwrites.

The commit "Experiment with the ways to make a batch durable in a running cluster" switches the variants in one cluster of 240 nodes at 35,000 requests/s, in turns of 4 s.
The ranges cover the 5 turns of each variant that came after the preload's slow period and had at most 1.2 stolen cores. The p99 is that of all requests in the median second.

| Variant | MB/s | p99, ms |
|---|---|---|
| **The journal up to 32 KiB (kept)** | 434 to 461 | 36 to 48 |
| Up to 256 KiB | 516 to 538 | 37 to 49 |
| Up to 8 KiB, with allocated segments | 355 to 382 | 47 to 80 |
| No journal, with allocated segments | 319 to 348 | 49 to 101 |
| Up to 32 KiB, and an empty journal restarts at its first page | 434 to 453 | 37 to 52 |
| Up to 32 KiB, with the flush through a file that never changes | 368 to 415 | 32 to 37 |

Fewer bytes gave a longer tail, probably because every commit then waits for new blocks. The restart at the first page was meant to keep the host's
dirty pages few. It did not prevent the slow episodes of a scratch load with 260 writers either: 3 of 6 turns had one, against 1 of 6 without it.

The last row is the shortcut that 06dac097 deleted. Without a file system journal, each commit also writes the inode for its modification time. Supported
file systems do not, as the first table shows, so that row estimates what they give by themselves. It was not restored.

## CPU time

The profiles are of 12 nodes on one and the same two CPUs as 12 nodes of the other variant, with each node's load of the main job and forced intervals of 12 ms. The
machine was saturated by other work, and the totals of equal binaries differed by up to 5%, so small gains are read from the profile. Times are in us per request.

At the start, 371 us were: sockets, polls and RPC 90; the commit's system calls and hand-offs 107; admitting and answering records 51; applying them 40; RocksDB 25; reads 13.
Nearly all user time is cache misses, because 11 other nodes run between two wake-ups.

| Change | Part | Before | After | Runs |
|---|---|---|---|---|
| A memtable insertion starts at the previous key | `MemTable::Add` | 18.0 | 14.7 | 1 |
| One `stat` per check of a path | Those checks | 9.0 | 6.9 | 1 |
| A worker signals after releasing the mutex | Context switches | 6.5 | 5.9 | 1 |
| No coroutine per write; one loop answers a batch | The event loop's tasks | 175 | 165 | 1 |
| Prefetch of a batch's rows and shard states, and a smaller hash history | The same | 181 | 172 | 1 |
| The last two together | The same, without `sendmsg` | 162; 198; 161 | 150; 168; 144 | 3 |
| The commit on the event loop's thread | All | 286; 272; 294 | 265; 244; 262 | 3 |

The first three together did not move the total: 379, 418 and 401 became 387, 412 and 404. Joining a journaled batch into one buffer was not measured alone.

### The commit on the event loop's thread

A commit on a worker costs two further context switches, a futex, an eventfd and two polls: about 68 us. A node that polls every 12 ms sleeps during its
commit anyway, so it can make the system calls itself. [An earlier attempt](group-commit.md#worker-pool-or-io_uring) was rejected because it delayed every read. Now it happens
only between periodic polls, and only while recent commits take under two thirds of the interval.

In the three runs above, the median write took 27.9, 28.9 and 28.7 ms, against 27.4, 29.4 and 29.4 on a worker. On 240 nodes the two ways took turns of 3 s. Only two pairs of turns had
under one stolen core, both with four gateways at 35,000 requests/s:

| | Node CPU per request, us | Context switches per request | p99 of all requests, ms | The same in the worse second |
|---|---|---|---|---|
| On a worker | 365; 384 | 5.0; 5.0 | 73; 79 | 74; 81 |
| On the loop's thread | 351; 361 | 4.0; 3.7 | 79; 78 | 81; 94 |

So it saves 4 to 6% there, and has not shortened the tail; a slightly longer one is not excluded. The other seven pairs had 2 to 10 stolen cores and showed no gain, probably because such slow commits
return to the worker. With four gateways at 17,500 requests/s and 7 to 10 stolen cores, a node took 548 to 722 us either way, so **the goal of 360 us is missed**.

A hung disk must still be reported as `DISK_STALLED`, and must not stop reads from memory. So the calls run between two iterations, when no coroutine is running or ready, and
a standby thread runs the loop after 100 to 200 ms. With forced periodic polls and a frozen file system, the main thread waited in the kernel and the node reported the stall.

## No gain, or not built

| Idea | Outcome |
|---|---|
| The heap in huge pages | The event loop's tasks took 6 to 8% less, the total 2 to 3% less, and each node 30 MB more. Not kept |
| Keeping a journaled batch in memory, and writing the segment in runs | Not built. It would save about 15 of the 21 us of `pwritev`. Every reader of the open segment would need the tail, and `ENOSPC` would follow the acknowledgement |
| Merging write-backs before the memtable | Not built. It would save about 9 us, but lookups of a large index would search the merged rows without a filter |
| Asynchronous direct writes | Not built. The kernel would sync on the CPU that takes the disk's interrupts |
| The gateway's rounds | Unchanged: they are 15 of a gateway's 250 us, of which 3.7 serialize a record 12 times |
