# One scheduler for a node's background work

## Problem

During a rack's return at 35,000 requests/s, the nodes' CPUs were saturated: 21.4 of 22, of which the event loops took 13.5
instead of 7.5. Four mechanisms were meant to prevent that, and none of them looked at the CPU: a catch-up rate of 6 times the
clients' bytes, a window for the syncs that depended on the lease's age and on a cluster of 240 nodes, another window after a
switch, and one block request per iteration at a source.

## Options

| Option | Outcome |
|---|---|
| A class on every coroutine, with a ready queue per class | It needs no call sites. But the tasks of a connection inherit the class of its first caller, and half of a repair's cost is in shared code: the receive, and the application of the log. Not built |
| A permit that is held during a step, and charged by its duration | The cost of a repair lies in continuations after its calls, which the permit would not cover, or would cover together with the network. Not built |
| A limit on the thread's run time plus a multiple of its wait | It needs no costs, but its floor has to know what the clients use. Not built |
| Turns with an estimated cost, and a pause in proportion to the CPU delay | **Chosen.** The estimate only has to be monotonic, because the loop closes over the delay |

The signal is the run-queue delay of `/proc/thread-self/schedstat`, per wake-up. It is below 0.05 ms on an idle machine,
0.15 ms in a steady window and 0.4 to 0.6 ms during an unpaced catch-up. The lateness of timers would have been portable, but the
poller's timeouts have a resolution of 1 ms.

## Measurements

Single cycles at 35,000 requests/s on a 32-core virtual machine that ran nothing else. The catch-up spans two windows.
Times are in ms, and a window passes with at most 500 writes above 50 ms.

| Polls | Gain, longest pause | Write p99 of the two windows | Writes above 50 ms | Node cores | 12 pieces after | Steal, cores |
|---|---|---|---|---|---|---|
| Every 3 ms | 20, 25 | 99, 99 | 15,700 | 21-22 | 8.1 s | 0.1 |
| Every 3 ms | 80, 40 | 72, 66 | 7,700 | 21 | 9.7 s | 0.3 |
| Every 12 ms | 20, 25 | 69, 58 | 5,500 | 20-21 | 6.9 s | 0.0 |
| Every 12 ms | 100, 50 | (slow disk), 44 | | 18 | 10.5 s | 0.0 |
| Every 12 ms | **130 above 0.05, 50** | 58, 64 | 2,200 | 18-19 | 13.7 s | 0.0 |
| The same | The same | 69, 64 | 15,700 | 18 | 14.7 s | 0.8-1.1 |

The slower catch-up halves the slow writes on a quiet host, and does not bring the windows within 50 ms. A catch-up costs about
45 core-seconds at any pace: 200,000 pieces, each from 8 lookups and reads. And once the rack is back, the steady load of 260 nodes is
already 16 cores. So the rest has to come from the cost per commit and per piece, not from the pacing.

## Long steps

The stall counter records no stack, and counts whole iterations. So a temporary build armed a timer around each resumed coroutine, and
printed the stacks of those that used more than 2 ms of CPU time. It ran `./dev bench background-work --nodes-per-rack 20 --workload demo
--rate 300 --windows 1 --garbage-size 8 --node-capacity 256MiB`, once before and once after the changes. The machine's load was 95
and 40 on 32 cores, which inflates both columns, and the first one more.

| Longest step, in ms | Before | After | Change |
|---|---|---|---|
| Gateway: a page of 1,000 keys | 24 | 5 | A merge in steps replaced the sort of 12,000 versions. The rest was the XML, which has since been split too |
| Node: writing a snapshot of the map | 14 | 8 | It was serialized twice |
| Monitor: applying a command | 22 | 18 | One of two copies of the map is gone. The difference may be noise |
| Node or gateway: applying a large delta | 20 | 18 | None. The runs include the initial placement |
| Monitor: planning a rebalance | 17 | | None. The planner would have to be resumable |
| Node: writing the index's dirty rows back | 6 | 5 | None |
| Node: one read of up to 4 MiB from the page cache | 6 | 5 | None |
| Monitor: the hash of the state | 4 | 4 | None |

## What it does not cover

- It measures the CPU only. The disk is shared by the rules of the log's batches, and the network not at all.
- Compaction takes turns, but also keeps its own pause for the disk.
- One random delay remains, for the hash exchange and for maps. It spreads a burst over the nodes of a machine, which no node can see
  alone. It replaced four windows that were fitted to 240 nodes on one machine, and that also slowed the leases of clusters with a few
  nodes per machine. The direct comparisons had a fifth, and now take turns.
- The stall detector counts, but records no stack.

`CatchUpPacingTest` tested the deleted rate limit with a congested disk. It now makes the same four claims with a saturated CPU,
which the random simulation also injects.
