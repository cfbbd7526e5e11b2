# M34: a monitor recovery lost an acknowledged lease

**Found by** a model-made review. We reproduced it in the simulator, and for an extension also on real processes.

**Symptom.** The monitors were cut off from the nodes as they committed a grant or an extension. The command succeeded. After the loss of the monitors, `monitor recover` withdrew the lease as pending,
or restored its earlier duration, although no node had crashed. The stopped node could then be rebuilt during its maintenance.

**Cause.** The leader replied after the Raft commit, but a recovery takes the map from the nodes.

**Fix.** The reply waits until 5 owners of one group have that epoch. A recovery needs at least 8 owners of every group, so it reaches one of them. Nodes that are declared lost count, as for every other command.
Heartbeats report the epoch every 0.5 s, so the leader also surveys the owners of one group every 25 ms.

| Rejected by reading | Why |
|---|---|
| The recovery grants pending leases | Their barriers may be incomplete |
| Waiting for a sync, as [`key revoke`](bug-S2-revoked-key-returns.md) does | It adds a heartbeat interval to every lease and wave, and full disks could then prevent a lease |

**Test.** `MonitorRecoveryTest.KeepsALeaseWhoseGrantOrExtensionWasAcknowledged` failed on all four seeds before the fix.
`OverrunLeaseIsRebuiltAfterGraceDespiteALeaderChange` took the time of the reply for that of the grant. It now derives it from the lease's expiry, with the same limits.

**Cost.** The reply comes at least 25 ms later. If the nodes do not confirm within 2 s, the command fails although the lease exists, and must be repeated.

## A crash of all nodes

If all nodes crashed together with the monitors, every change of the last 30 s could be lost, except revocations. We had listed that as a limit, because we believed that a sync costs a heartbeat interval.
That is true only of the way in which revocations ask for it. The rebalance throttle was not in the map at all, so every recovery took it from the backup.

**Fix.** One rule in the leader's dispatch replaces the wait above: each request with an `origin` is answered after 5 owners of one group have synced the map. A recovery's 10 witnesses include 3 of them.
The leader asks the 12 owners of the first group directly. Only if those fail, or after 0.5 s, its heartbeat replies ask all nodes, which also serves nodes of 0.4.0. From feature version 5 the map has the throttle.

| Option | Outcome |
|---|---|
| The wait of `key revoke` | By reading: a heartbeat interval per lease, 5 s beside a degraded group, and all nodes sync at once |
| Fail if the nodes cannot sync | By reading: `declare-lost`, `drain` and `config set` would fail in the states that they repair |
| Succeed with a warning then | Chosen for commands. S3 and IAM cannot show one, and get 503 |

**Tests.** `OperatorChangeTest` has 7 kinds of change, and replaces the expected failure. `DurableChangeTest` has full file systems, 4 running nodes, and a first group that is down.

**Cost.** Per change: 12 calls and one sync on each of 12 nodes. A new key rewrites their whole `map.journal`. With full file systems, a command takes 2 s longer, and bucket changes get 503.
Medians of 12 commands in each of two runs, on 12 local nodes and a busy machine:

| Command | Before | After |
|---|---|---|
| `maintenance request`, which no longer polls every 25 ms | 554 and 554 ms | 530 and 525 ms |
| `maintenance release` | 20 and 19 ms | 19 and 21 ms |
| `config set` | 19 and 17 ms | 18 and 19 ms |
| `key create` | 21 and 18 ms | 21 and 21 ms |
