# M19: a recovery kept the rebalance record of its backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `monitor recover --backup` during a drain, `node undrain` reported success, but `rebalance resume` emptied the node. The status showed 100% with every move left.

**Cause.** The recovered state had the newest map, but the backup's record of the plan. That record matched the undrained cluster, so the drain's moves passed for its plan.
The first heartbeats also added all bytes that the nodes had moved since the backup.

**Fix.** The record is kept only with its own map. Without a record, the next `undrain` or `rebalance start` plans again, and the progress is estimated from the numbers of moves.
Correcting the byte counter instead would have changed the effect of a monitor command, and so would not have worked at feature version 2.

**Test.** `MonitorRecoveryTest.DiscardsTheRebalanceRecordOfAnOlderBackup`, both of whose checks failed before.

**Cost.** The progress of a recovered rebalance advances in whole slots, and counts from the recovery.
