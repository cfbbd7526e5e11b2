# G22: a gateway's timeouts include its own pause (open)

**Found by** an independent model-run test of the fix of [G20](bug-G20-interrupted-revision-keeps-space.md): 28 of 192 tag changes got 503 after a pause of over 6 s, with 2 owners down.

**Cause.** Deadlines use the monotonic clock, which runs during the pause. In the simulator, a pause of 7 s failed the probe of the monitors, whose timeout is 3 s.
One of 20 s also failed read rounds, whose requests expire after 10 s and are repeated for only 5 s. By reading, this affects every kind of request.

| Option | Outcome, by reading |
|---|---|
| The runtime's clock skips a pause | Unsafe: the same clock bounds the age of the map and of the access keys |
| Each wait that wakes late gets a new deadline | It needs a change in rounds, probes, map fetches and listings, and a threshold below which the failure remains. More writes would also commit after their clients gave up, which widens [L17](bug-L17-abandoned-copy.md) |

We built neither. The answer is a 503, which clients retry.

**Test.** `InterruptedRevisionTest.SucceedsOnTenOwnersAfterALongPauseAtAnyStep` is expected to fail.
