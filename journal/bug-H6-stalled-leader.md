# H6: a leader with a stalled disk counted itself

**Found by** an independent model-run test of the monitors.

**Symptom.** The leader granted the lease of the last spare monitor. Nothing could commit afterwards, but it stayed the leader and
reported a frozen, healthy status.

**Cause.** A follower acknowledges a heartbeat round when its earlier writes are durable. The leader counted its own round at once, for
reads, leases and check-quorum alike.

**Fix.** The leader's round follows the same rule. It also steps down when a write has been pending for 5 s. We rejected one election
timeout for that: a single slow sync would cause an election although the followers can commit.

**Tests.** `StalledLeaderTest` in `monitor_fault_test.cc`; both cases failed before.

**Cost.** With a bare majority, a read waits for the leader's pending write.
