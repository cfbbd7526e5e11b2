# M26: a machine was leased without a node that then returned

**Found by** an independent model-run test of the operator's tools. It showed the first row on real processes, and suspected the second.

| Symptom | Cause | Fix |
|---|---|---|
| A roll or a disk swap that rightly waited got its lease when another node of its machine stalled. That node returned, and the reboot left 9 pieces | A roll omits down nodes from its lease, so nothing evaluated their groups | The wave waits until the groups of such a node have `--min-pieces` without it, or the node is out. The swap of a failed disk needs 10 |
| A queued `request --host` was granted without a node that had returned from out meanwhile | The machine was resolved to nodes only once | After the grant, the command looks for such nodes, and requests the lease again with them |

Leasing the roll's down node was rejected by reading. The lease and its grace period would postpone the rebuild of each dead disk that a roll passes,
and the manual promises that such a node is skipped.

**Tests.** `test_roll_counts_a_stalled_node_of_its_machine` and `test_queued_request_covers_a_node_that_returns_from_out` failed before the fix.
The first version of the second was unreliable. It expected a grant that relied on the returned node, but the leader rightly withdraws that lease if both nodes share a group.

**Cost.** Such a wave waits, although its reboot would be harmless if the node stayed down. A request for machines fetches the map once more.

**Limits.** A node that returns after the grant has no lease. Further requests count it as unavailable, and
[the machine's lease postpones its rebuild](bug-M33-returned-node-is-rebuilt.md). If the second request of a command is refused, the first lease stays, and the output says how to end it.

## Machines without a running node

An independent model-run test of this fix found that both parts derived the machines from the nodes of the lease, and so missed a machine that had none in it.
`--monitor-exec` rebooted a machine whose only node had stalled, and a queued `request` or `check --wait` succeeded without a whole machine that had returned from out.
Each left 9 pieces.

Our first repair checked these machines just before the command or the answer. The same test showed that this is not enough: a later lease counts on a node that returns afterwards,
because nothing marks its machine as leased. So a request or check now fails for a host whose nodes are all out, and a monitor's command waits until a node of its machine is up or all are out.
`test_machine_whose_nodes_are_out_fails_the_request`, `test_monitor_roll_counts_a_machine_whose_nodes_are_down` and `test_waiting_check_counts_a_node_that_returns_from_out` failed before.

The roll does not wait if the monitor is down too, or a node is named, because its command may be what starts them. It then checks only the pieces before the command.

## A node that returns beside a reserved monitor

In those cases, and if the machine's nodes were out, a node could still return before the reboot and be counted by a later lease, which left 9 pieces.
The monitor's reservation now records `reserves_machine` if the roll is not process-only and has leased nothing there. Checks, requests, barriers and the dashboard then count the machine's running nodes as unavailable.

A model-made review of that change found three more gaps, which are fixed too.

| Gap | Fix |
|---|---|
| A node that came up between the roll's selection and its reservation was neither leased nor checked. Found by reading; no test hits that interval | The roll withdraws the reservation, and begins the step again |
| A refusal's safe subset counted such nodes, also those of a leased machine | It uses the same assumed leases as the decision |
| A queued request that waited for the reserved machine delayed the repeated roll, which must lease that machine before it can end the reservation | Such a request delays no other |

**Rejected by reading.** Reserving every machine of a monitor roll. After a failed command, the nodes would stay unavailable for `--node-timeout` although the operator has released them.

**Tests.** `ReservedMachineTest`, of which four cases failed before, and `test_lease_does_not_count_a_node_that_returns_beside_a_reserved_monitor`, which was the expected failure.

**Cost.** One field in the request and in the monitors' state. After a failed roll, such a node stays unavailable for leases until the monitor restarts, the roll is repeated, or `--node-timeout` expires.
