# O6: an activation and a playbook run did not finish, and `declare-lost` left no event

## Found by

An independent model-run test of the operator's tools.

## Symptom

- A node that died before `cluster activate` kept the cluster closed.
- After an interrupted playbook run, the next run started no rebalance.
- `declare-lost` of a node that was already out left no event.

## Cause

The activation waited for every owner, and no rebuild runs before it. The playbook decided by the changes of its own run. The
event history compared only the membership.

## Fix

From feature version 3, the placement becomes active once every owner that is up has reported and each group has 8. The dead
node is then rebuilt like any other. A placement with fewer running owners is refused. The playbook also starts a rebalance
for a disk without slots. `NODE_DECLARED_LOST` is a new event, also from version 3.

## Tests

`ActivationTest`, `test_declaring_an_out_node_lost_leaves_an_event` and `test_role_deploys_a_cluster_and_adds_a_rack`.

## Cost and rejected options

Placing groups only on running nodes would not help a node that dies a moment later, and would put two pieces in one rack
while another rack boots.
