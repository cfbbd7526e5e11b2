# A commit log on the monitors: timed, and not yet decided

## Problem

A write waits twice for the next sync of 10 nodes. If a quorum of the monitors logged its commit instead, it would wait once, and the nodes
could keep a longer interval. Reads of a key that is being written would then depend on the monitors. We would adopt that only if it raised the highest
rate that keeps 50 ms by a quarter, both on one machine and on separate ones.

## The prototype

Commit bdf9052 has it, behind `DODECA_COMMIT_LOG=1`. A gateway probes the monitors, stages the write, appends 64 bytes to every monitor, and
acknowledges when a quorum has synced them. A deferred notice then commits the write on the owners.

It lacks the readers' lookups in the log, trimming, seals and recovery. So its figures are optimistic, and it **returns stale reads**: 43 to 259 in each cycle.

## One machine

240 + 20 nodes and one gateway, by [the method of the commit interval](commit-interval.md#method). The figures are write p99 in ms, of single runs.

| Load | Two rounds | Commit log |
|---|---|---|
| Sweep at 35,000 requests/s; the log with an interval of 16 ms | 48 with the pacer's higher gain, and a median of 34 | 48, and a median of 25 |
| Sweep at 45,000 | 52 | 46; with an interval of 20 ms, 42 and 1.1 cores fewer |
| Short cycle at 35,000, by window; the log with an interval of 20 ms | 77, 45, 45, 49, 59, 49, 46, with an earlier pacer | 55, 38, 34, 42, 49, 95, 33 |

## Separate machines

60 + 5 nodes and 10 gateways ran on 23 virtual machines of 4 cores, with a round trip of 4 to 5 ms. Cycles of 40 s alternated, once or twice per cell, without an audit.
The machines were slower in the second series.

| Requests/s | Two rounds: write p99 of the worst and the best window | Commit log |
|---|---|---|
| 5,000 | 58, 38 | 41, 35 |
| 7,500 | 106, 60; 79, 55 | 58, 51; 67, 59 |
| 10,000 | 79, 67; 97, 89 | 77, 68; 112, 87 |

The monitors used twice the CPU time, and the other processes about the same.

## Conclusion

We had expected no gain on separate machines, whose disks are private. That holds only at 10,000 requests/s: in one pair the prototype kept 50 ms at 5,000, and two rounds
kept it at no rate that we tried. On one machine it saves up to 10 ms and almost no CPU time, and no cycle of it passed.

So a gain of a quarter is possible on separate machines, and not shown on one. Two rounds stay for now. A decision needs the readers' lookups in the prototype,
and three alternating cycles at each of several rates.
