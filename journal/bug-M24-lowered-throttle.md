# M24: a copy that started at once ignored a lowered throttle

**Found by** one failure of `test_swap_continues_after_a_copy_that_outlasts_the_default_timeout` in a full test run.

**Symptom.** Right after `rebalance throttle 1KiB/s`, a disk swap copied 854 KiB in under a second.

**Cause.** A node gets a plan with the map, at once, but its share of the throttle only with the reply to its next heartbeat. That reply usually wins the race.

**Fix.** The leader answers a request that lowers the throttle only after each node with a recent heartbeat has sent two more.
Stopping a new plan's copies until the next reply was rejected by reading: it delays every drain and rebalance.

**Test.** `LoweredThrottleTest`. Its first version, with one phase of the heartbeats, passed without the fix. Of 10 phases, one failed, with the whole slot copied.

**Cost.** That request takes about a second.

## A repeated request

A model-made review noted that a request which is repeated on a new leader lowers nothing, and so returned at once. `AppliesAfterARepetitionOnANewLeader`
reproduced that in 5 of 10 phases. Now every request for a limited rate waits. A new leader first waits 1.25 s for the nodes' heartbeats,
and a deposed one, which has discarded them, fails the request. A repetition on the same leader had the same gap by reading, but none of 10 phases showed it.

A request that raises the limit now takes a second too. A node without a recent heartbeat is not awaited, and gets the rate with its next one.

An independent model-run test suspected the same race after a lowered `rebuild_bytes_per_second`. We only read this: a destination does get its share with a heartbeat's reply,
but until then each source limits a rebuild by the setting in its map, which precedes the rebuild. We changed nothing.
