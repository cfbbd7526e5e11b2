# U2: a recovery with three rolled-back disks in one group continues from an old map

**Found by** a model-made survey of the journal, and then reproduced in the simulator.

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
| 5 | 3 | The old map. A write that 9 intact disks held is unreadable after all nodes are back. |

**A second wrong guess.** We held that no fix exists. The 8 disks that answer hold exactly what they held before the switch, so the command sees the same as in a cluster
that lost its monitors and 4 nodes at that time. That is true, but it shows only that the command cannot decide with 8 witnesses, and not that it must continue.
We had also rejected 9 witnesses, because 4 old disks then do the same, and had not noticed that this regress ends at 10.

**Fix.** A recovery needs 10 witnesses in every group. At least 7 of a map's 12 owners store a switch before its new owner counts, so 10 witnesses include 5 of them.
To hide the switch, 5 disks of one group must be rolled back, which its stripes do not survive in any case. With 8 or 9 witnesses, the refusal names `--trust-disks`,
by which the operator states what the command cannot find out.

The count of 7 does not hold after the operator has accepted the loss of 6 or more owners. Each further such node that returns after all counts like an old disk,
so the manual says not to start them for a recovery.

**Tests.** `DefaultWitnessCountTest` replaces the expected failure, and is stricter: it starts one node after another until the recovery succeeds, and must then read the write.
With a threshold of 8, its cases with 3 and 4 old disks both lost the write. With 9, the second did. `test_recovery_with_nine_owners_needs_a_flag` runs the command.

**Cost.** With 3 or 4 owners of a group absent, the operator must add the flag. The five simulator tests that recover with 8 witnesses now set it.

| Rejected by reading | Why |
|---|---|
| Require every node | A large cluster nearly always has a dead one, so the flag would become a habit |
| Require 8 owners to store a switch | Only 7 exist, so a group that has lost 5 disks could never reopen |
| A returning node that knows a later switch refuses the recovered map | The older version has been served by then, and nothing can merge the two placements |

## With `--trust-disks`

The command still continues the old map, as shown above. But the hidden owners then deleted their shards when they returned, which made the loss final.

**Fix.** A shard that has synced under a later ownership epoch than its slot has in the map proves that the map lacks a switch: a regular release always follows a later switch. The node keeps such a shard, and
reports it, which gives `SHARDS_FORGOTTEN`. Declaring the former owners lost again rebuilds the slots in their racks, and a node that gets its slot back has the pieces.

**Rejected by reading.** A node that refuses the recovered map. The 4 intact owners would refuse it too, so the group would serve the older version instead of 503.

**Test.** `ReturningOwnersKeepTheWriteOfAHiddenSwitch` follows the alert and reads the write. Without the fix, the write was lost.

**Limit.** The rebuild does not prefer that node. If it chooses another one, or gives the node another slot of the group, the shard is removed.
