# S2: a revoked key worked again after a restart or a recovery

**Found by** an independent model-run test of the monitors.

**Symptom.** For 2 s after a clean restart of the cluster, a revoked key read and deleted objects. After a kill of the monitors and
nodes, `monitor recover` brought it back for good.

**Cause.** A restarted monitor served the map of its snapshot, and a gateway authenticated against any map. Nodes stored a revocation
only with their lazy write, up to 30 s after the command had succeeded.

**Fix.** A gateway authenticates nothing until the leader, or else 8 owners of a group, have confirmed its first map (`MapConfirmation`).
`key revoke` waits until the nodes report the map as durable in their heartbeats: 7 owners of every group, or after 5 s, 5 owners of one.

| Rejected by reading | Why |
|---|---|
| A monitor serves no map until it is recovered | A recovered follower in a partition is as stale, and a gateway could no longer start without a majority |
| Nodes write each key change at once, without an acknowledgement | It only shortens the window |

An independent model-run test broke the first fix: monitors on empty directories confirmed a gateway's map, and that also covered the old
snapshot of the real monitors. A confirmation without a placement now covers only its own epoch.

**Tests.** In `test_monitor_history.py`: `test_restarted_gateway_refuses_a_key_that_the_monitors_snapshot_has` and
`test_recovery_keeps_a_revocation_and_reaches_a_gateway_without_a_map`. Their first forms did not catch this bug on release 0.2: with the
nodes running, the gateway fetched their map within a second; and a key that is created after the last bucket was never stored at all.

**Cost.** A revocation waits for the next heartbeat and a sync on each node. With nearly all nodes down, it takes effect at the monitors
but exits 1, and must be repeated. One field each in the heartbeat and its response.
