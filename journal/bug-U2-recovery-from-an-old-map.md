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

The losses in the last row need no recovery: 3 or 4 of a write's 10 disks were rolled back, and the guarantees cover 2.

**A wrong guess.** These runs suggested that nothing can be lost, because a group with 5 owners down acknowledges no write under the forgotten map. That holds only while
at most 2 of the 5 are replaced. After `declare-lost`, the other 7 owners and 3 or more new ones do save writes. `RolledBackWitnessTest` has three cases, each with 5 owners
that miss the switch and return for the recovery:

| Replaced | Rolled back | Result |
|---|---|---|
| 5 | 2 | Refused until an owner that knows the switch runs, and then until the new owners do. The write is kept |
| 2 | 3 | The old map. No write was saved under the new one, and the object is intact |
| 5 | 3 | The old map. A write that 9 intact disks held is unreadable after all nodes are back. This is the expected failure |

**Why it is not fixed.** In the last case, all 12 present owners are absent or rolled back, and the 8 disks that answer hold exactly what they held before the switch.
The command sees the same as in a cluster that lost its monitors and 4 nodes at that time, which it must recover.

| Rejected by reading | Why |
|---|---|
| Require 9 witnesses | It refuses a recovery with 4 lost nodes, and 4 old disks then do the same |
| Require 8 owners to store a switch | Only 7 exist, so a group that has lost 5 disks could never reopen |
| A returning node that knows a later switch refuses the recovered map | The older version has been served by then, and nothing can merge the two placements |
