# M25: clock skew hid or feigned the restart of a monitor

**Found by** a model-made review of the fix of U7, and then reproduced.

| Trigger | Symptom | Test, which failed before |
|---|---|---|
| A monitor is stalled as its command begins, and the admin machine's clock lags by more than the monitor's uptime | The roll printed `done`, although the monitor had not restarted | `test_roll_with_a_lagging_clock_awaits_the_restart` |
| A monitor is down as its command begins, and the admin machine's clock leads by more than the command takes | The roll failed after `--node-timeout` | `test_roll_with_a_leading_clock_recognizes_the_start` |
| The first trigger, and the roll is killed | The reservation ended before the restart | `AwaitsTheRestartOfAMonitorWithAnUnknownStartTime` |
| A monitor restarts with an earlier clock, and the roll is killed | The reservation lasted until `--node-timeout` | `EndsAfterARestartWithAnEarlierWallClock` |

**Cause.** For a monitor that missed the first probe, its start time was compared with the admin machine's clock. The leader also ordered two start times of one monitor.

**Fix.** Two start times are only tested for equality. If the first is unknown, the monitor's uptime is compared with the time since the command or the reservation began.
Both durations come from monotonic clocks. Taking the first answer as the old process was rejected by reading: it would miss every start of a monitor that was down.

**Cost and limits.** A probe reply has an appended field. A monitor of 0.2.0 lacks it, so its wall clock still counts if it misses the first probe.
If such a first probe is missed, the roll is killed, and the leader changes within seconds of the restart, the reservation can last until `--node-timeout`.
Two older tests had used a start time in the future to mean "not restarted". They now use the real one.
