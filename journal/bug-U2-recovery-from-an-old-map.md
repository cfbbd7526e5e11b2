# U2: a recovery with three rolled-back disks in one group continues from an old map

**Found by** a model-made survey of the journal, and then reproduced in the simulator. No acknowledged write was lost through the old map.

**Experiment.** One group is under load, and a drain switches a slot. Some owners lose power as that map commits. After 8 s all monitors are destroyed,
further owners get disks from before the switch, and only 8 of the 12 first owners start. The recovery uses a backup from before the first write. Then all nodes
start, and the run checks convergence and each key's history.

| Owners that missed the switch | Rolled back | Runs | Recovered map | Objects |
|---|---|---|---|---|
| 5 | 3 | 12 | Old | Intact |
| 4 | 4 | 6 | Old | Intact |
| 4 | 3 | 6 | The newest in 3 runs; refused for too few witnesses in 3 | Intact after the 3 recoveries |
| 2 | 3 or 4 | 6 | The newest | One is undecodable in 2 runs |

**Cause.** The map is old only if all 8 witnesses have missed or forgotten the switch, and every node that knows it is absent. Nothing that answers can reveal it.

**Why nothing is lost by it.** With 4 or 5 owners down, the group has acknowledged no write under the forgotten map. With 2 down it has, and the other
witnesses then know the map. The losses in the last row need no recovery: 3 or 4 of a write's 10 disks were rolled back, and the guarantees cover 2.

**Fix.** None. Requiring more witnesses would refuse a recovery with 4 lost nodes. The experiment is not kept as a test.
