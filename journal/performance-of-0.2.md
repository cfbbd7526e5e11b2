# The figures of releases 0.1.0 and 0.2.0

The manual had these until 0.3.0. It now has only figures of the present release.

Every figure is measured, with default settings, real syncs and verified reads, unless it is marked as extrapolated or modelled.
The machine is a virtual one with 32 AMD EPYC vCPUs, 128 GiB and one ext4 disk, which every process shares. Its host has other
tenants. "Steal" is the time for which the vCPUs, summed, waited for the host during a run.

Commit e51a7f6 is release 0.1.0. Commits 40c4697 and 4f13348 are of 0.2.0; the first precedes some changes of the status and of
the repairs. The [last sections](#figures-of-release-010) were not measured again for 0.2.0.
[The journal](performance-history.md) has the earlier figures.

## The maintenance cycle

Clients send an open-loop S3 load for 90 s while a rebalance fills a 13th rack. One rack is leased and
stopped for 40 s with its monitor. For 30 s of that time a node in another rack, which holds the hottest key,
is frozen. The rack then returns, catches up and is released, and the next rack is leased. A seed that is a
multiple of 3 takes the monitor leader's rack.

A run counts if no request fails, nothing is rebuilt, no safe lease is refused, the rebalance moves 90% of
its plan, the catch-up ends under the load and the audit passes. Its score is the worst p99 of reads or of
writes in any 10 s window; the goal is 50 ms at 35,000 requests/s.

```sh
./dev bench maintenance-cycle --nodes-per-rack 20 --rate 35000 --seed 31 --output cycle.json
./dev bench plot-cycle cycle.json cycle.png
```

The workload is `documents`: 200,000 objects of 1 KiB to 1 MiB, 6 reads to 1 write, skewed keys. The cluster has
240 + 20 nodes. The preload leaves most objects in the gateway's cache. The gateway has 9 CPUs, and the load generator and the
commands share the nodes' CPUs. The two commits at 35,000 requests/s ran alternately.

| Requests/s | Commit | Seed | Worst window p99, ms | Windows within 50 ms, of 9 | Longest wait, ms | Plan moved | Back to 12 pieces, s | Steal, s |
|---|---|---|--:|--:|--:|---|--:|--:|
| 35,000 | 40c4697 | 31 | 122 | 2 | 220 | 99% | 15.1 | 14 |
| 35,000 | 40c4697 | 32 | 209 | 2 | 278 | 63%, does not count | 12.5 | 3 |
| 35,000 | 40c4697 | 33 | 74 | 3 | 137 | 99% | 12.9 | 2 |
| 35,000 | 0.1.0 | 31 | 500 | 0 | 929 | 48%, does not count | 10.8 | 31 |
| 35,000 | 0.1.0 | 32 | 475 | 3 | 561 | 91% | 9.5 | 1 |
| 35,000 | 0.1.0 | 33 | 266 | 1 | 377 | 89%, does not count | 8.0 | 2 |
| 20,000 | 4f13348 | 34 | 524 | 3 | 696 | 68%, does not count | 8.7 | 146 |
| 20,000 | 4f13348 | 35 | 270 | 2 | 339 | 99% | 6.7 | 44 |
| 20,000 | 4f13348 | 36 | 135 | 5 | 228 | 80%, does not count | 7.0 | 7 |

In all these runs no request failed, nothing was rebuilt and the audit passed. Except in release 0.1.0, leases were granted
within 1.4 s (goal: 2 s), and unsafe ones were refused within 79 ms (goal: 100 ms). At 35,000/s, the return to 12 pieces takes longer than in
0.1.0, because a node [slows its catch-up](scheduler.md) while its CPU is contended.

**No run kept 50 ms in every window, at either rate.** Each run at 20,000 requests/s had two to four windows in which an independent
probe's sync took 5 to 64 ms instead of 2 to 3. Those windows had a write p99 of 103 to 524 ms, and the rebalance slows down by itself
above 100 ms. The other windows had 31 to 75 ms, except for one with 135 ms. Whether the host or the cluster's own
disk requests, up to 59,000 per second, slow the disk is not known. Release 0.1.0 had scored
[48 to 176 ms](performance-history.md#the-maintenance-cycle-in-010) at that rate on other hosts, and did not run
beside these, so a regression is not ruled out.

These goals at 35,000 requests/s are missed:

| Measure | Goal | Measured | Cause |
|---|---|---|---|
| Worst window p99 | 50 ms | 74 to 209 ms | Writes set each score. A write waits for two syncs in a row on 10 nodes, and all nodes share one disk, so most windows after the catch-up already have 42 to 63 ms. The catch-up adds [45 core-seconds](scheduler.md#measurements). In the run with 209 ms, an independent probe's sync took up to 17 ms instead of 2, and the rebalance slowed itself down |
| Longest wait | 150 ms | 137 to 278 ms | The two runs that miss it had CPU steal or the slow disk |
| Busy cores, with the load generator | 15 | 18 to 25 | The cost is [spread](poll-coalescing.md#problem) over 260 event loops and their disk threads; no function has more than 7% |
| Disk requests/s | 30,000 | 37,000 to 53,000 while the disk was fast | Each node commits by itself, and [a longer interval](poll-coalescing.md#the-commit-interval) delays every write |
| Disk bytes per byte of pieces | 1.5 | 2.0 to 2.8 | The journal [repeats small batches](poll-coalescing.md#writing-each-byte-once-not-reached) in whole pages |

The goals of 25,000 requests/s with `--gateways 4` and of 20,000/s with `--no-gateway-cache` were not measured through a cycle.
On 72 nodes, [four gateways](witness.md#four-gateways) use about twice the CPU time of one, because each has its own cache
misses and batches only its own messages. The 9 CPUs would then serve about 19,000 requests/s (extrapolated).

## Against MinIO, Ceph and SeaweedFS

These are closed loops on 12 nodes without the gateway's cache, at commit 4f13348, with the seeds 41 to 43. No request failed,
and no run had more than 3.4 s of steal.

```sh
./dev bench throughput --no-gateway-cache --duration 5 --workload small-get --seed 41
```

The peers are MinIO RELEASE.2025-01-20 and Ceph 16.2.15, both 8+4, and SeaweedFS 4.18. SeaweedFS keeps 3 replicas, and its metadata
is neither replicated nor synced. Their figures are recorded ones from another run on the same kind of machine: single runs of 8 s on 28 of
its vCPUs, beside release 0.1.0.

| Requests/s | Dodeca, each run | MinIO | Ceph | SeaweedFS | Median to the best peer | Goal | 0.1.0 to the best peer, side by side |
|---|---|--:|--:|--:|--:|---|--:|
| small-get | 86,981; 82,163; 87,163 | 4,947 | 5,062 | 21,567 | 4.0 | 4 | 2.5 |
| small-put | 23,515; 23,227; 23,025 | 296 | 1,551 | 5,460 | 4.3 | 5, **missed** | 2.7 |
| archive-mix | 28,476; 29,640; 30,115 | 1,240 | 2,810 | 5,729 | 5.2 | 5 | 3.9 |
| medium-get | 11,231; 11,945; 12,201 | 1,979 | 2,206 | 6,382 | 1.9 | 2, **missed** | 1.7 |
| large-get | 822; 838; 827 | 509 | 171 | 603 | 1.4 | 1.6, **missed** | 1.3 |
| medium-put | 1,122; 1,002; 1,049 | 256 | 673 | 535 | 1.6 | 2, **missed** | 1.4 |
| large-put | 85; 95; 97 | 28 | 55 | 41 | 1.7 | 1.5 | 1.4 |

**The ratios of the medians favour Dodeca, so they do not show that a goal is met.** Dodeca had all 32 vCPUs of an otherwise idle
machine. Under such conditions, 0.1.0 also reached 79,000 to 86,000 small-get per second, against 54,350 beside the peers. The last
column is the only comparison under equal conditions. Against the best that MinIO or Ceph has reached in any run, the ratios are 1.1 for
large-get, 1.3 for medium-put and 1.2 for large-put.

| Median CPU us per request | small-get | small-put | archive-mix | medium-get | large-get | medium-put | large-put |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gateway | 106 | 256 | 326 | 969 | 14,112 | 3,555 | 56,250 |
| Nodes | 81 | 465 | 321 | 542 | 7,636 | 2,802 | 30,594 |

Reads are [bound by the CPU](read-cost.md): a small one asks 8 nodes, and a large one crosses loopback TCP twice, so that
86% of the gateway's time is in the kernel. small-put is bound by each node's event loop, and archive-mix by the disk
([measurements](group-commit.md#where-a-small-writes-time-goes)). In release 0.1.0, the two larger uploads used 60 to 78% of the
disk's sequential rate; what bounds them below it was not measured.

The cache was not measured again. With it, release 0.1.0 reached 101,009 small-get, 18,853 medium-get and 1,882 large-get per second in the peers' run.

## Overload, slow viewers, deleted keys and hard disks

Each row is a single run during the development of 0.2.0. The linked journal entry has its conditions.

| `./dev bench` | Result |
|---|---|
| [`overload`](admission-control.md#when-to-refuse), on 12 nodes with capped disks and a busy machine | The peak is 1,230 writes/s of 4 KiB. At five times that load, 1,236/s succeed, and the median response takes 2 ms, refusals included. The first 4 to 6 s of an overload are queued |
| [`viewers --no-gateway-cache --duration 12`](admission-control.md#downloads) | 10,000 viewers each keep 2 Mbit/s from the nodes' page caches. The gateway's memory peaks at 1,315 MiB, and the slowest upload of 4 MiB takes 0.14 s |
| [`deleted-keys`](compact-format.md#deleted-keys), on a busy machine | The first key after 600,000 deleted ones is listed in 54 ms right after the last delete, and then in 10 to 17 ms |
| [`hard-disks --objects 100000 --duration 20`](fast-directory.md#result), on 12 modelled disks with flash | **The goal is missed.** With 18% of the bytes on the hard disks, 984 of 1,750 requests/s complete, with a read p99 of 12 to 15 s and 2 failed requests. The probable cause is 180 seeks/s on disks that do 125 |
| The same with every piece on the flash | 1,573 requests/s complete without an error. The read p99 is 4.9 ms, but 2.3 s during the lease and the rebalance, for an unknown reason |

## The size of a piece's metadata

With a 40-byte key, a piece takes 142 bytes of index and 431 bytes in all beyond its data. That is from one run of
`./dev bench node-scale --pieces 1000000` during the development of 0.2.0. **The goals of 100 and 250 bytes are missed**, because the name, the write id and the
ETag are each [stored in two rows](compact-format.md#results).

## Figures of release 0.1.0

These were measured on release 0.1.0 or on the commits before it that they name. Later changes may have moved them in either direction.

### Cost per request

These are the medians of three runs of `./dev bench throughput --duration 5` at commit 7441148, on 12 nodes with the gateway's cache.

| Per request, median | CPU us: gateway, nodes | Disk writes | Disk flushes | Disk bytes | Network bytes |
|---|---|---|---|---|---|
| small-get | 82, 25 | 0 | 0 | 0 | 5,500 |
| small-put | 295, 504 | 0.82 | 0.23 | 25,000 | 16,100 |
| archive-mix | 262, 213 | 0.28 | 0.06 | 33,000 | 148,000 |
| medium-get | 404, 90 | 0 | 0 | 0 | 1.07 M |
| large-get | 4,336, 419 | 0 | 0 | 0 | 17.2 M |
| medium-put | 3,796, 2,904 | 5.6 | 1.1 | 1.61 M | 2.63 M |
| large-put | 59,862, 33,858 | 35 | 4.4 | 25.3 M | 42.1 M |

Ranges of 30 videos, without overwrites or a cache, reach 11.2 to 11.4 GB/s on a healthy cluster.

### Reads with nodes down or cold caches

These runs of `./dev bench throughput` are of commit 55a2a9c or earlier.

| Condition | With the cache (2 runs) | Without (1 run) |
|---|---|---|
| small-get, `--nodes-down 4` | 96,000-127,000/s | 74,000/s |
| large-get, `--nodes-down 4` | 20.4-21.0 GB/s | 10.8 GB/s |
| small-get, `--cold-caches` | 95,000-112,000/s | 77,000/s |
| The same, first second | 63,000-68,000/s | 55,000/s |

### Video through the cycle

24% of the bytes of `video` are overwrites, so the disk bounds it. A full cycle would write more than the test disk holds, so
these cycles are shorter. Three runs each at commit 955d21d, on 240 + 20 nodes. The host was contended, except in the third run of each cycle:

| `./dev bench` with `--workload video --nodes-per-rack 20` | GB/s | First byte p99, worst window, s |
|---|---|---|
| `throughput --node-capacity 1GiB --duration 18 --max-write-bytes 27000000000` | 1.9, 0.9, 2.2 | 0.4, 1.9, 1.1 |
| `maintenance-cycle --rate 0 --duration 18` | 1.5, 1.7, 1.0 | 1.0, 0.5, 1.9 |
| `maintenance-cycle --rate 250 --duration 40`, about 73% of the median healthy rate | 1.4, 1.4, 1.4 | 2.0, 2.2, 0.9 |

**One request of the first closed-loop cycle failed with 503.** [Four possible causes](flow-control.md#the-503-of-the-video-cycle)
have since been fixed. None of those three cycles counts, because the maintenance
outlasted the load. Uploads took up to 27 s, leases 12 s and refusals 3.3 s. **The goal of 6.4 GB/s is missed:** it needs 2.3 GB/s of disk
writes, and [240 writers](large-objects.md#video-on-240-nodes-bytes-per-sync) reached 1.4 to 2.0 GB/s. Single runs of 5 s reached
3.5 to 4.1 GB/s; why these longer ones are slower is not known. The first byte at half the load was not measured.

### Unthrottled rebalance

`./dev bench rebalance --data-size 27 --rate 5000 --duration 30 --seed 11` stores 40 GB of pieces on 240 nodes, and moves 3.1 GB to a
new rack under 5,000 requests/s. Three runs at commit 955d21d, on a contended host, reached 18.7, 16.8 and 25.5 MB/s per new node, with a write
p99 of 74, 219 and 48 ms. **The goal of 33 MB/s is missed, and that of 50 ms in two runs.** The disk wrote only 490 to 710 MB/s. The nodes used
14 to 17 cores for [3,780 switches and small pieces](background-cost.md#the-unthrottled-rebalance), of objects that average 70 KB.

### Rolling restart

`./dev bench rolling-restart --duration 100 --seed 6` restarts all 240 nodes with `maintenance roll --all`, under
`documents` at 17,500 requests/s. Two runs at commit 9270f1e took 12 waves and 80 and 81 s, with a worst p99 of 93 and 104 ms and a longest
wait of 215 and 208 ms. No request failed, nothing was rebuilt, and the audit passed. The load of the first run, with
`--duration 80`, ended just before the roll.

### Separate machines

Virtual machines of up to 4 vCPUs on shared hosts, with TLS between the daemons. Their network is a tunnel on the
same cores, with round trips of 3 ms or more. Speeds vary between runs, and by up to a factor of 2 between machines.
[The journal](separate-machines.md) has the method and every run, including faster ones of earlier
commits on more cores.

One cycle at commit b538e1e, with an added timing log for writes, sent 35,000 requests/s and took the leader's
rack. The 240 + 20 nodes had 52 machines of 3 vCPUs. 20 gateways each had 4 vCPUs, a load generator and an equal
share of the objects. No request failed, nothing was rebuilt, 99% of the plan moved and the audit passed, but
**every window missed the goal of 50 ms**.

| p99 in the best and the worst 10 s window, ms | Reads | Writes |
|---|---|---|
| All requests | 94, 252 | 162, 320 |
| Median generator | 45, 67 | 72, 205 |
| Worst generator | 143, 422 | 209, 582 |

The longest wait was 735 ms, and every stripe had 12 pieces 12.7 s after the rack's return. An unsafe lease was
refused in 63 ms. The leases took 3.5 s and 1.1 s; the rack, with the leader, was stopped before the first was granted.

Scaling was measured at commit 466ab90 with the log queue's bounds of 0.1.0, one node per machine:

| Storage machines | 12 | 24 | 48 | Of linear growth (goal: 0.8) |
|---|---|---|---|---|
| Uncached reads/s | 63,000 | 127,000 | 224,000 | 0.89 |
| Writes/s | 18,000 | 25,000 | 49,000 | 0.66, **missed** |

At commit 1ed7c21, with disks capped to a hard disk's rates, 12 nodes hold 4,000 requests/s while reads come from
memory (write p99 128 ms), and 200/s when each read needs the disks. The cap is more lenient than a real disk.
Beyond that load, nodes were marked down for stalled disks; [the stall rule](flow-control.md#stalls) has since changed.

### One node with many pieces

`./dev bench node-scale --pieces N` calls the store directly, without a network. The machine had other load, and the
figures predate the removal of RocksDB's compaction stalls.

| Pieces | 2 million | 20 million | 150 million, extrapolated |
|---|---|---|---|
| Peak memory | 382 MiB | 488 MiB | 1.2 GiB |
| Restart after SIGKILL | 0.3-0.5 s | 0.4-0.8 s | 3 s |
| Sync of 10,000 missed writes | 0.20-0.56 s | 0.54-0.81 s | |
| Their catch-up | 0.35-0.58 s | 0.53-0.72 s | |
| Barrier | 31-79 ms | 39-47 ms | |

The goal that a sync takes no longer with 20 million pieces is missed by a factor of 1.2 to 1.5.

### The control plane at 1,000 nodes

`./dev bench control-plane --trials 10` runs 5 real monitors, 16,384 groups, and 1,020 stand-ins that use the
nodes' map subscription and heartbeats but have no disk. Times include the CLI's start.

| | Median | Worst | Goal |
|---|---|---|---|
| A map change reaches every node, while a follower is frozen | 518 ms | 546 ms | 1 s |
| A rebalance is planned, and its map reaches every node | 373 ms | 416 ms | 1 s |
| A lease is requested, passes its barrier, and its second map reaches every node | 1,053 ms | 1,068 ms | |
| Lease check | 40 ms | 56 ms | 100 ms |
| Plan for a new rack | 53 ms | 70 ms | 5 s |
| CPU of the idle leader | 9% | 12% | One core |

### Listing

The measurements of `./dev bench listing`, run against 240 nodes on 25 virtual machines of up to 4 cores, with
TLS and network round trips of 3 ms or more. One run, with 100 requests per cell.

| Keys in the bucket | Page of 1,000 keys, p50 and p99 | 100 directories, p50 and p99 |
|---|---|---|
| 100,000 | 25 ms, 33 ms | 29 ms, 40 ms |
| 500,000 | 21 ms, 28 ms | 23 ms, 31 ms |
| 2,000,000 | 24 ms, 37 ms | 26 ms, 40 ms |
