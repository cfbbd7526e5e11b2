# O113: after a swap into a spare bay, a reboot can mount the old disk

**Found by** a model-run tester of the package, on 0.4.0, in a virtual machine with systemd: 2 of 8 boots. The node started on its old disk and was rebuilt in full, while the health was ok. No data was lost.

**Cause.** `dodeca-add-disk` named the disk in `fstab` and `crypttab` by its label, which is the node's name and so the same on both disks.

**Fix.** Both entries name the UUID, and the script replaces an existing entry's source. So the next swap also converts an entry of 0.4.0.

**Test.** `test_script_adds_only_a_blank_disk_of_a_confirmed_rack`, against mocks, now swaps a plain and an encrypted disk for one of the same kind. The boot in the virtual machine was not repeated.
