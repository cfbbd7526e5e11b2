# O9: the deployment tools ignored a mounted disk and a renamed rack

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `dodeca-add-disk` exited 0 while the node's other disk stayed mounted and in use | It looked at the mount point only for a blank device, and never compared the source | It compares the mounted device with its argument before it changes anything |
| With `--luks`, it formatted the new disk, and then used the old disk's open mapping | `cryptsetup status` succeeds for any device of that name | The same comparison, with the mapping's device |
| After `rack rename`, the playbook added a disk under the old name, so one machine was two failure domains | It passes `--new-rack` for each rack of the inventory | Before it adds a disk, it compares `dodeca_rack` with the racks of the machine's nodes |

| Rejected by reading | Why |
|---|---|
| `node add` refuses a second rack on one IP address | A trial puts 12 racks on one machine |
| `node add` refuses a former name | The monitors forget it once the nodes' config files have the new one |
| The playbook passes `--new-rack` only on a machine without config files | A run that was interrupted before the first node registered could not be repeated |

**Tests.** The last steps of `test_script_adds_only_a_blank_disk_of_a_confirmed_rack` and `test_role_deploys_a_cluster_and_adds_a_rack`. Both tests failed before
the fix. The finder's script, on loop devices, passes. The LUKS case ran only against a mock of `cryptsetup`.

**Cost.** One status request for each existing machine that gets a new disk.

**A further lead**, an interrupted playbook, became [O11](bug-O11-playbook-waits-for-absent-nodes.md).
