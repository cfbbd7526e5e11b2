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

**Unchanged.** If all nodes crash together with the monitors, the changes of the last 30 s can be lost, as the manual and the recovery's output say.
The expected failure is `RolledBackWitnessTest.KeepsASettingThatPrecedesACrashOfAllMachines`.
