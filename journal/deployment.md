# Deploying 240 disks

By the manual, 240 disks took about 2,900 commands and 240 edited files, and a mistyped rack became a failure domain.

| Part | Does | Why there |
|---|---|---|
| `dodeca node add` | Checks the name, rack and address against the map, formats, and writes the config file | It needs the cluster, and must also work without root or systemd |
| `dodeca-add-disk` | LUKS, `mkfs`, `fstab`, the mount and the unit | These are calls of system programs, which an operator should be able to read and adapt |
| The Ansible role | Calls one of the two for each disk | Ansible's own modules for LUKS and mounts are outside `ansible-core`, and would repeat the script |

The rack is checked before `mkfs`. Refusing an unknown rack in the monitors was rejected: nodes with existing config files
must keep registering, and before the activation every rack is new.

The tests run the role on local directories with `start-stop-daemon`, and the script with mock system programs. Neither has
run with real block devices, `apt` or systemd.
