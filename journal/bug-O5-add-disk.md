# O5: `dodeca-add-disk` did more or less than it said

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `--check` and `--help` formatted the device | They were only passed on to `node add` | The script ends after them |
| A corrected rack was ignored | An existing config file was kept unread | `CONFIG_DIFFERS`, before any change |
| The node's own disk was refused after a new system disk | A missing config file implied a format | A disk of this cluster and this node is accepted |
| The node could not read its files | The umask applied, and the `chown` followed only a format | `fchmod`, and a `chown` in every run |

My first version of `CONFIG_DIFFERS` would also have refused a disk swap after `rack rename`, which leaves the old name in the config
files. It now applies only to a node that is no member.

An independent model-run test then found three more successes for a node that cannot start. The `chown` now covers all files, for a
new system disk with another user id. A disk that is paired with flash needs its config file, and `--listen` must be local.

**Test.** `test_script_adds_only_a_blank_disk_of_a_confirmed_rack`.

**Cost.** None.

## A stale entry in fstab

An independent model-run test with mocked system programs gave a node an encrypted disk in place of a plain one. The script kept the old entry, whose label now named the
LUKS header, so the node could not have mounted its disk after a reboot. The script now replaces the source that it has written itself, and removes its entry
from `crypttab` for a plain disk. `test_script_adds_only_a_blank_disk_of_a_confirmed_rack` covers both directions, with the same mocks.

## An interruption before the change of the owner

The first script killed `node add` at its `chown`, which the fix has replaced with `lchown`. Killed at that call on a loop device, the script was repeated, and the node registered
as the user `dodeca` (one run). In CI, `test_script_adds_only_a_blank_disk_of_a_confirmed_rack` replaces it: it repeats the script on a formatted disk whose files have another owner.
