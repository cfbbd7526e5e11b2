# Validating cached reads at the monitors

## Problem

Every cache hit asked 3 or 6 owners for the key's tag. At 30,000 reads/s that was 100,000 to 180,000 requests/s,
and a read waited for the slowest of several busy nodes.

The validation by 3 replies was also **wrong**. It relied on a quorum of the monitors to prove that the gateway's
map was the latest. But `monitor recover` can replace monitors that still run behind a partition. With them, a
gateway and 4 unsealed owners, the gateway served a version that had been overwritten on the other side.
`CachedRecoveryTest` reproduced that in 2 of its 4 seeds, before any change.

**Why the tests missed it.** The random simulation never recovers the monitors. The directed recovery scenarios
kept an old majority running, but their gateways had no cache, and they did not replace the unsealed owners, which
a write needs. The audit's clusters are below the 64 nodes at which the 3 replies were used. `CachedRecoveryTest`
now combines all three. The 3 replies are gone at every feature version: version 1 validates by 6, which
needs no monitor.

## Design

[The data protocol](../docs/protocol/read.md#validation-at-the-monitors) has the rules.

| Question | Options | Choice |
|---|---|---|
| When a write is announced | With the commit: a lost announcement lets a cache serve a version below one that a read has returned. With the stage: a fill can end between the announcement and the stage, so the monitors would need a durable set of dirty keys | After 7 stage replies. The staged record is then the dirty set |
| How the map is confirmed | Refuse while the log has any unapplied entry, as the 3 replies did. A catch-up commits many maps per second, so reads would turn to the owners just when these are busiest | The monitor applies the unapplied commands to a copy, and compares only the `witness_epoch` and the owners of the seal check's group |
| Whether the owners of the seal check must be confirmed | Not confirming them was the first idea, with 6 replies instead of 5. It is wrong: a recovery may count new owners that have not synced, and leave 6 former ones unsealed | They are confirmed |
| Reusing a seal check for some seconds | Halves the requests of a round, and makes safety depend on a clock | One per round |
| Who polls | A thread of its own needs two more wake-ups per round, and the simulator could not run it. One feed per thread multiplies the requests | The thread whose read first needs a round. The feeds are shared under a mutex, and in the simulator two gateways share them |
| Polling only 3 monitors | Saves 2 of 10 requests. But the feed of a restarted monitor counts for no older version, so a rack's return would make the whole cache dirty | All voters |
| When it is used | A cluster size, as before. A request rate, which would make one fast sequential client wait for rounds | While 4 validations run at once and the owners take at least 1 ms |

## The previous release

Its gateways announce nothing, so no version is clean below feature version 2. The command that raises it fences every
group, and a node refuses the old wire version in the same step in which it applies that map, also for requests that
are running. So the 6 owners of a validation either show an old gateway's staged write or refuse it, and it cannot reach 10.

## Removed rules

`tools/remove_rules.py` detects all 16 removals. In 100 seeds, 22 fail without the announcement, 18 without the check for a
dirty version, and 26 if an earlier round may answer a read. The other 13 fail their directed scenarios. The removal of the
upgrade's fence at first failed nothing, because two places set that fence; now one does.

Three conditions rest on argument, without a removal: that each attempt announces again and that the owners of a seal check are synced,
which both matter only with several lost disks, and that a thread's mark has the `witness_epoch` of the feeds.

## Measured

One 32-vCPU AMD EPYC virtual machine, loopback, real syncs, other work paused. Runs are of 1 to 3.5 s, and single unless
several figures are given. CPU is in us per request. No response was wrong or stale. Nothing here ran on 240 nodes.

`documents` with 20,000 objects of up to 16 KiB, 72 nodes, 30,000 requests/s:

| | Gateway | Nodes | Monitors | Packets | GET p50, ms | PUT p50, ms |
|---|---|---|---|---|---|---|
| 3 replies, twice | 209, 201 | 367, 355 | 7, 7 | 6.5, 6.6 | 3.9, 3.8 | 10.5, 9.9 |
| Witness, announcing to 5 monitors, twice | 201, 219 | 385, 391 | 25, 25 | 8.0, 7.7 | 2.3, 2.8 | 9.5, 10.4 |
| Announcing to the fastest 3 | 215 | 385 | 20 | 6.8 | 3.6 | 15.1 (7 times the steal) |

The monitors validated 75% of the reads; most of the others were the first read after the preload. **The guess that this saves CPU
was wrong at this size.** The relay sends 50,000 messages/s whether they carry 3 requests or 4, and a message costs far more than a
request. The announcements go directly, which shortens them and costs a message each. The gain is the latency of the reads.
One client's PUT on the idle cluster took 2.40 ms before and 2.37 ms after, and its cached GET on 12 nodes 0.54 and 0.53 ms.

Cached `small-get` on 12 nodes in a closed loop, in requests/s:

| Connections | 8 | 32 | 256 |
|---|---|---|---|
| 6 replies, twice | 11,000; 11,700 | 35,300; 32,600 | 129,000; 140,000 |
| First version: rounds at twice their duration, while 4 validations run | 7,100 | 19,200 | 103,000 |
| Only if the owners take 1 ms; a round at 64 reads; wake-ups outside the mutex | 11,000 | 32,300 | 136,000 |

The first version overlooked that the event loop rounds a timer up to 1 ms, and it spent 13% of the gateway's time in the mutex. At
256 connections the nodes now use 15 us instead of 23.

## Four gateways

`documents` with 6,000 objects, 72 nodes, 22,000 requests/s for 3.5 s, two runs each. Every cache starts with only its gateway's writes.

| | Misses | Validated by owners | Packets | Gateways | Nodes | GET p50, ms | PUT p99, ms |
|---|---|---|---|---|---|---|---|
| 1 gateway | 2% | 16% | 9.3, 9.7 | 280, 237 | 480, 425 | 2.7, 2.1 | 26, 30 |
| 4 gateways, 3 replies | | | 12.2, 12.4 | 423, 407 | 510, 539 | 16.6, 13.2 | 87, 64 |
| 4 gateways, witness | 41%, 39% | 22% | 14.2, 15.8 | 463, 475 | 391, 434 | 18.7, 12.5 | 97, 56 |
| And a full read leaves its version clean (not in the product) | 37%, 34% | 10% | 14.6, 16.2 | 466, 470 | 404, 439 | 14.9, 9.9 | 94, 51 |

The first runs of the rows with 4 gateways had 5 to 9 s of steal. The added cost is in the gateways, not in the nodes: four use 10 cores
where one uses 5 to 6. A key misses once per gateway, and again after each write of another one. And each process has the threads and the message
budget of a whole machine, so its requests share fewer messages and wake-ups. At 470 us, the 9 CPUs that `dodeca local` gives
the gateways of 240 nodes would serve 19,000 requests/s (extrapolated; a saturated thread batches more).

The last row is commit dc2ace7, tagged `clean-fill-experiment`. It also skips the validation after another gateway's write. It is left out for two reasons.
It retypes a field of `ReadResponse`, which the pinned bytes forbid, and an appended field costs each large response another send; it needs a method of its own.
And a late announcement made it skip a validation that 6 reachable owners could have answered. The next figures were measured on top of it.

Only 5 reads shared a round, so the interval now follows the owners' latency up to 5 ms. In three alternating runs of 3 s against a fixed
2 ms, the GET p99 was 42, 45 and 32 ms against 50, 54 and 46, and the PUT p99 60, 60 and 46 against 67, 71 and 70. The monitors used 28 us instead of 32,
and the gateways the same 475.
