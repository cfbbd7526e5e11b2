# The rows on leases, moves and repair that the journal had left open

A model-made reading of this journal listed them. Each was tried in the simulator, unless the table says otherwise.

| Row | State | Test or reason |
|---|---|---|
| A page of a move is not read back if its destination crashes; no rebuild is read back | Fixed by [L112](bug-L112-staged-writes-not-read-back.md) | `CopyVerificationTest.RemainderIsReadBackAfterCrashOfDestination` and `RebuiltPieceIsReadBack`. A new reading of `CopyVerifier` found no further gap |
| `extend` is never refused | [Fixed](bug-M1-existing-lease-skips-admission.md) | `test_unsafe_extension_is_refused_for_running_nodes`, on real processes |
| Another holder's lease refuses a safe request | Needs a new feature | A node has one lease in the map. With two holders, the first release would end the other's protection, which was M1. `--wait` queues the request |
| A node that returns on a leased machine is rebuilt urgently | [Fixed](bug-M33-returned-node-is-rebuilt.md) | `LeasedMachineTest.ReturnedNodeIsNotRebuiltUrgently` |
| With over 64 undecodable writes, one that surfaces has 8 pieces outside a lease ([H9](bug-H9-refused-writes.md)) | Needs a new feature | It affects only a write that was neither acknowledged nor read before the grant. That write stays decodable, and has 10 such pieces within 10 s after it surfaces: `LateStageTest`. Closing those seconds needs a new message |
| 903,000 refused PUTs delay a catch-up by minutes (H9) | Not attempted | |
| Writes above half of the throttle make held moves burst ([M29](bug-M29-held-switch-ignores-the-throttle.md)) | Needs a new feature | Gateways would have to write to the destination too. The two schedules that were tried before stalled the drain. Not tried again |
| An index rebuild outlasts `down_out_timeout` ([U8](bug-U8-slow-disks.md)) | Needs a new feature | The node serves nothing for that time, so postponing the rebuild leaves 11 pieces for over a day. The cure is a faster index rebuild. A lease holds the rebuild if the operator prefers that. Not tried again |
| A firewall admits only open connections | [Fixed](bug-firewall-admits-only-open-connections.md) | `UnreachableNodeTest.FirewallThatBlocksOnlyNewConnectionsRefusesALease` |
| Each new leader forgets a node's flapping | [Fixed](bug-flapping-forgotten-by-a-new-leader.md), unless that monitor has restarted | `EarlyWarningTest.OutagesOfAFlappingNodeAddUpAcrossLeaders` |
| A safe request with a short timeout is refused | [Fixed](bug-M38-short-lease-timeout-during-an-election.md) | `LeaseDuringElectionTest` |
| A refused request halves the clients' rate | [Fixed](bug-H109-lagging-nodes-and-leases.md) for saturated links, the only cause that reproduced it | `LaggingOwnerTest` |
| Two slow owners and a granted lease | Open, as H109 | `SlowOwnerTest` is the expected failure |
| A drain stalls at a full or cut-off destination; a swap waits for a dead one | [Fixed](bug-H12-stalled-drain.md), if the rack has another node | `StalledDrainTest` |
| Urgent leases starve a queued request ([U10](bug-U10-starved-lease-request.md)) | Needs a new feature | Aging would refuse a safe request without `--wait`, which the manual promises to grant, so urgent work would need a priority option. The queued request is granted in the first gap: `UrgentLeasesDelayAQueuedRequestOnlyWhileTheyOverlap`. Not tried again |
| A cold start of 240 nodes on 4 cores (U10) | Not attempted | |
| A staged write whose holders in 3 slots are lost blocks its group's repair | Shown not to happen once they are declared lost | `LostStageHoldersTest`. While they are only out, a write that was staged on exactly 10 keeps the new slots unavailable, because a holder may return with its eighth piece. Writes continue, and `REPAIR_STALLED` names the remedy |
| A frozen peer delays a node's return | [Fixed](bug-frozen-peer-delays-a-return.md) | `FrozenPeerTest` |
| `HealthNamesANodeWithABacklogBeforeAnyGroupIsOverdue` failed at half of the seeds | The test was wrong | In the two failing seeds that we traced, the node lacked about 80 pieces at its first heartbeat after the pull, below the 100 that name it. `NodeBacklogTest` has the same assertions with twice the missed writes, and passed 40 of 40 seeds |
