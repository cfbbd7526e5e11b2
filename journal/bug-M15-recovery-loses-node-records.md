# M15, and a part of M4: a recovery forgot facts about the nodes

**Found by** two independent model-run tests, of the monitors and of the operator's tools.

**Symptom.** After a recovery, a node was rebuilt within the grace period of its lease, a refill ran at a twentieth of its rate, a
`--share-rack` rebuild stopped, and the nodes of a renamed rack exited at their next start.

**Cause.** These facts are in `NodeRecord`, which came from the backup. Only the map comes from the nodes.

**Fix.** From feature version 3, the map's header has a copy of the records that differ from the default. A first fix asked each node
whether it refills; that cannot tell the operator's decisions about a dead node, so it was dropped.

The grace period is derived instead, which also works before the upgrade: a node gets a new one if it was fenced since its last return, as by the
end of a lease. Giving one to every node would delay the urgent rebuild of a dead one.

**Tests.** `KeepsNodeRecordsThatAreNewerThanTheBackup` and `KeepsTheGracePeriodOfAReleasedLease` of `MonitorRecoveryTest`.

**Cost.** One field in the map. The grace period starts again at a recovery.
