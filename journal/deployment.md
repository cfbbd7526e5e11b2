# Deploying 240 disks

By the manual, 240 disks took about 2,900 commands and 240 edited files, and a mistyped rack became a failure domain.

| Part | Does | Why there |
|---|---|---|
| `dodeca node add` | Checks the name, rack and address against the map, formats, and writes the config file | It needs the cluster, and must also work without root or systemd |
| `dodeca-add-disk` | LUKS, `mkfs`, `fstab`, the mount and the unit | These are calls of system programs, which an operator should be able to read and adapt |
| The Ansible role | Calls one of the two for each disk | Ansible's own modules for LUKS and mounts are outside `ansible-core`, and would repeat the script |

The rack is checked before `mkfs`. Refusing an unknown rack in the monitors was rejected: nodes with existing config files
must keep registering, and before the activation every rack is new.

A machine's nodes share one flash device, so `--fast-device` is an option of each disk's command and does nothing once the device is
mounted. A separate command would have been one more step to order, and to forget when the flash is replaced. The flash holds pieces
too, so `--luks` covers it.

## What was tried

The tests run the role on local directories with `start-stop-daemon`, the script on loop devices, and `systemd-analyze` on the units.
The role once deployed 240 directories on 60 loopback addresses, in 227 s with 8 forks on a busy machine.
By hand, an unprivileged node ran on two loop devices that the script had prepared, and `node replace-disk` swapped one for a third.

The test machine has no device mapper and does not boot with systemd. `luksFormat` wrote a labelled header that the key opens
(`--test-passphrase`), and systemd's generator accepted the line for `crypttab`. Opening a LUKS device, starting the units and the role's
`apt` tasks remain untested.
