# M4: early, unthrottled and needless rebuilds

**Found by** independent model-run tests of maintenance and of objects. Each test below failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| All remaining slots of an out node began a rebuild under a granted lease | The scheduler ignored the lease of a node that is out | An out node has a deadline too: the end of its lease and of the grace period | `LeaseOfAnOutNodeHoldsItsRemainingRebuilds` |
| A slot switched back to an empty disk, which decoded it at full speed | The switch back cleared `is_rebuild`, and the remainder of a move has no budget | From feature version 3, the flag survives a switch back, and a new disk of any holder sets it | `SwitchBackToAnEmptyDiskKeepsTheRebuildBudget` |
| The last node of a returning rack was out after 2 s of 10, or at once after a rename | The timer was capped by `rack_down_out_timeout`, and kept by the rack's name | Each node keeps the time at which its last neighbor returned | `LastNodeOf...GetsAWholeTimeout` |
| The first nodes of a rack that was already out rebuilt the slots of the others | Nothing delayed that | The same time holds those rebuilds for `urgent_down_out_timeout` | `FirstNodesOfARackThatWasOutDoNotRebuildTheOthers` |
| A returning node decoded a piece that it had | It pulled an upload's tombstone, which freed the parts, before the revision that links them | A pull stores such tombstones last | `ReturningNodeKeepsThePartsOfACompletedAndTaggedUpload` |

Removing the cap, as first proposed, would let one flapping neighbor postpone the rebuild of a dead node for good. So only a neighbor that has been down since
before the rack's first return postpones it.

**Cost.** A lease that covers a dead node delays the rest of its rebuild. `node declare-lost` ends that lease.

The opposite mistake is fixed too: a group with fewer than 10 owners up waited for its destination's four running rebuilds, although a new owner
accepts writes at once (`GroupWithoutAWriteQuorumDoesNotWaitForRunningRebuilds`).
