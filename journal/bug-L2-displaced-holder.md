# L2: a second rebuild of a slot deleted acknowledged pieces

**Found by** an independent model-run test of maintenance. A second test found the same loss after an interrupted move.

**Symptom.** A dies, and its slot is rebuilt on B. A write is saved on 10 nodes, B among them. B is down past its timer, a rebuild on C
begins, and B returns intact. B deleted its shard, so the object was lost with only 2 of its 10 disks.

**Cause.** A slot named one previous holder, and `RebuildSlot` had to choose between two nodes that had both acknowledged writes. The
simulator knew this: its damage tracker counted such a slot as a lost disk, and it compared the disks only at a release.

**Fix.** From feature version 3, a group lists its retained holders. `switch_slot`, through which every change of an owner goes, adds each
displaced node. They serve gateways and repairs, are fenced, count in lease admission, block `node remove`, and can get the slot back.

| Rejected by reading | Why |
|---|---|
| A better choice of the single holder | Either node can have the only copy, as the two variants of the interrupted move show |
| No second rebuild before the first has ended | Two dead nodes would block the slot for good |
| The node keeps its shard while the slot has a previous holder, without the map | It needs no new format, but no repair or read would ask that node |
| A list in each slot | It doubles the size of the table, which every epoch copies |

**Tests.** `retained_holder_test.cc`; each case failed before the fix. The durability checker now compares the disks whenever any map
drops a former owner, and the damage tracker excuses an abandoned holder only below feature version 3. That check alone found nothing in 200
seeds of the old code: about one seed in 100 displaces a second holder of a slot.

**Cost.** One byte per group in the map, and a field each in the heartbeat and in `ReleaseSlot`. A displaced shard keeps its space until the
release. The bug remains until `dodeca cluster upgrade`, because nodes of release 0.2 would ignore the list.

## Everything that removes a shard

Only `ShardTable::remove_released_shards` calls `Store::remove_shard`. It needs a committed, durable map, at least as new as the
node's registration, that gives the node no role in that slot. These changes end a role:

| Change | Who loses it | Proof |
|---|---|---|
| `ReleaseSlot` | Former owners | The present process of the owner has synced in this ownership, and has the piece of every version, also of [one that took over its blobs meanwhile](bug-L16-relinked-blob.md) |
| `SwitchSlot`, `SwitchBack`, `RebuildSlot` | No holder | `switch_slot` retains all of them |
| A cancel or replan; a drain, mark-out or rack change of the destination; a rebuild or switch back into its rack | The destination of a planned move | It has never owned the slot, so it has acknowledged nothing. One that did own it stays a retained holder until a release |
| `node remove` | A retained holder of a released slot | The operator has declared it lost, and then removed it. Any other holder is refused |
| A monitor recovery | Whoever has no role in the recovered map | A node makes a map durable before it acts on a switch or a release, and the recovery takes the newest map of 8 owners per group |

A disk from before a checkpoint discards its records, but keeps its blobs until it has synced again as an owner. A former owner collects nothing.
