# M24: a copy that started at once ignored a lowered throttle

**Found by** one failure of `test_swap_continues_after_a_copy_that_outlasts_the_default_timeout` in a full test run.

**Symptom.** Right after `rebalance throttle 1KiB/s`, a disk swap copied 854 KiB in under a second.

**Cause.** A node gets a plan with the map, at once, but its share of the throttle only with the reply to its next heartbeat. That reply usually wins the race.

**Fix.** The leader answers a request that lowers the throttle only after each node with a recent heartbeat has sent two more.
Stopping a new plan's copies until the next reply was rejected by reading: it delays every drain and rebalance.

**Test.** `LoweredThrottleTest`. Its first version, with one phase of the heartbeats, passed without the fix. Of 10 phases, one failed, with the whole slot copied.

**Cost and limit.** That request takes about a second. If it is repeated after a change of the leader, it returns at once.
