# Each new leader forgot a node's flapping

**Found by** a model-made reading of [the design](early-warnings.md#flapping), and then shown in the simulator.

**Symptom.** With an election between its failures, a node was neither reported as `NODE_FLAPPING` nor ever rebuilt.

**Cause.** A follower or a replay of the log applies a change late, which can lengthen an outage or shorten an uptime. That had started rebuilds early, so a new leader cleared every history.

**Fix.** A monitor keeps the history if it has applied each change within 1 s of the leader's time in the log entry. On an election, it subtracts the possible error, which is 2 s per outage.
A late change, a snapshot, or an uptime within 2 s of `down_out_timeout` clears the history as before. All durations still come from its monotonic clock, so a wrong wall clock only makes it forget,
unless the clock is behind by just the delay of every entry.

**Rejected by reasoning.** Replicating the history. A restarted leader has only a lower bound of the node's uptime, so it could not tell that the history has ended.

**Tests.** `EarlyWarningTest.OutagesOfAFlappingNodeAddUpAcrossLeaders` failed before. `FailureThatTheMonitorsReplayDoesNotCountAsRecent` and the map checker of the random seeds guard against early rebuilds.

**Cost.** No format changes. A monitor that has restarted since the failures still counts from zero, which only delays a rebuild.
