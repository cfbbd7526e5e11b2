# Warnings before a failure, and flapping nodes

## The faults

An expired certificate, a monitor's filling disk, failed reads and a gateway whose clock was a year off all left the health
at OK. A node that crashed several times per hour restarted its rebuild timer each time, and was never reported.

The simulator did shift clocks and restart nodes often, but its checks asked only that nothing is rebuilt too early and
that no answer is wrong. Nothing required a report, or a rebuild. `early_warning_test.cc` now does.

## One report from every process

Heartbeats come only from nodes, and traffic reports only from gateways. One request that all three roles send every 5 s
keeps the logic in one place, and adds a tenth to the messages of the heartbeats.

The obvious measure of skew, the sender's timestamp minus the time of arrival, takes a paused leader for a slow clock.
The sender instead brackets the leader's timestamp between its own two readings, and reports the smallest offset that fits.
The status names the processes that differ from the median, so that a leader with a wrong clock does not blame the others.

## Flapping

| Option | Verdict |
|---|---|
| Keep a flapping node down | A rack with a loose cable would lose pieces that it could serve. |
| Drain it automatically | That starts a rebalance, which would also fill a rack that the operator has not released yet. |
| Count failures in the replicated state | Durations would come from the leaders' wall clocks, so skew could start a rebuild. |
| Add up its outages in each monitor's monotonic timers | Built first. It started rebuilds early; see below. |
| Add up its outages in the leader's monotonic timers | Chosen. It needs no new setting: `down_out_timeout` is both the budget and the uptime that clears it. |

A new leader at first cleared the history; it now [keeps what it has observed in time](bug-flapping-forgotten-by-a-new-leader.md). A node that always restarts within
`heartbeat_timeout` is reported, but never marked out; the packaged units wait 5 s before a restart.

The map checker had to change with the rule. At first it counted the deadline from a node's first failure, so it also counted
uptime and never cleared the history. A model-made review replaced that with the documented rule, and 1 of 400 seeds then
marked a node out 360 ms early. We had guessed that a restarted monitor forgets the history. But it replays its log, and sees
an old failure as a recent one. A follower that lags likewise sees an outage end late. Only the leader applies a change at the
time of its commit.

## The abort on an I/O error

Six faults of a real ext4 under a running node all ended with status 1, because the log fails first. The abort needs a
failed flush of the index: RocksDB then writes the error to its `LOG` file on the same disk, and Debian's build asserts
on the second failed write. Its warnings now go to the process's log. The simulator has no RocksDB, so a unit test with a
file size limit covers this.
