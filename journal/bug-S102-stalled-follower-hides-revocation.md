# S102: a follower with a stalled disk kept revoked keys valid

**Found by** an independent model-run test of the access rules.

**Symptom.** About a fifth of the gateway threads served a revoked key and a deleted public policy for over 10 minutes.

**Cause.** After 8 unacknowledged batches, the leader sends a follower only heartbeats. The follower still knew a leader, which was the only test
before it told a subscriber that there was no newer map.

**Fix.** Each heartbeat has the leader's commit index. A follower whose own is lower fails a poll for which it has nothing newer, as one without
a leader does, and it is not ready. The subscriber then asks the next monitor, and finally the nodes.

**Options.** A grace period of a second was not needed: a follower that is behind for a moment only loses subscribers to one that is not.
The leader's epoch in the reply to a gateway's traffic report was rejected by reading. It misses the nodes, gateways of the last release and a
gateway that reaches only that follower.

**Test.** `StalledFollowerTest.HidesNoRevocationFromItsSubscribers`.

**Cost.** No message changes. A poll that is already waiting ends first, after at most 1.5 s.
