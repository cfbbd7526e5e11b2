# G22: a gateway's timeouts included its own pause

**Found by** an independent model-run test of the fix of [G20](bug-G20-interrupted-revision-keeps-space.md): 28 of 192 tag changes got 503 after a pause of over 6 s, with 2 owners down.

**Cause.** Deadlines use the monotonic clock, which runs during the pause. In the simulator, a pause of 7 s failed the probe of the monitors, whose timeout is 3 s.
One of 30 s also failed read rounds.

| Option | Outcome |
|---|---|
| The runtime's clock skips a pause | Unsafe, by reading: the same clock bounds the age of the map and of the access keys |
| Each wait that wakes late gets a new deadline | It needs a change in rounds, probes, map fetches and listings |
| Repeat a step that fails with a transient error after a pause | Chosen. `retry_while_fenced` already repeats every round, and the gateway's backend does it for listings and the monitors |

`PauseDetector` has a timer of 250 ms, and takes a delay of 500 ms for a pause. More writes now commit after their clients have given up, which is
safe only with the [order of arrival](abandoned-writes.md). A change of a bucket has none, so it [gets 503](bug-L42-bucket-command-in-transit.md).

**Tests.** `GatewayPauseTest` and `InterruptedRevisionTest.SucceedsOnTenOwnersAfterALongPauseAtAnyStep` failed before. `test_requests_succeed_after_a_pause_that_exceeds_their_timeouts` has real processes.

**Cost.** Four timer events per second and gateway thread.
