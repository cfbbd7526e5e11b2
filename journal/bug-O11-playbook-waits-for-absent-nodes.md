# O11: the playbook waited for nodes that would never register

**Found by** a model-made review of the fix of O9, and then reproduced.

| Symptom | Cause | Fix |
|---|---|---|
| After a run that was interrupted before `systemctl enable`, no further run enabled the node | The config file stood for a finished addition | `dodeca-add-disk` keeps a file `NAME.incomplete` until its last step, and the playbook repeats the script if it finds one |
| After `node remove`, each run failed after 120 attempts, and started no rebalance | It waited for every disk of the inventory | It skips a name that has a `NODE_REMOVED` event, unless this run has added it again |

| Rejected by reading | Why |
|---|---|
| Enable every unit that is disabled | The runbook disables the unit of a removed node, which would join again |
| Wait only for the nodes that this run has added | A repeated first run could activate the cluster without a node that cannot register |

**Tests.** `test_role_finishes_an_interrupted_addition` kills the real script at a mocked `systemctl enable`. `test_role_deploys_a_cluster_and_adds_a_rack` has a step
with a removed node. Both failed before the fix.

**Cost.** One more command per run.

**Forgotten removals.** The monitors keep 500 such events, and a recovery keeps only those of its backup, so the playbook could wait again. We found that by reading. The map keeps every removed node, so
`node list --json` now has `removed_nodes`, which the playbook reads instead. The same test covers it; none removes 501 nodes.
