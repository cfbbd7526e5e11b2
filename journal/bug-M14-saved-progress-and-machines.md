# M14 and M16: rolls and swaps misread their saved progress, or their machine

## Found by

An independent model-run test of the operator's tools.

## Symptom

- The swap of an out node waited for ever for "a rebuild", if its machine had a second node.
- After an interrupted refill, the next swap of that node copied the disk away and back, and succeeded without a swap, even
  with `--restart`.
- An `undrain` during the copy made the swap erase the disk.
- A swap drained the node before it checked its flags, its state directory and its machine.
- A roll that had finished without a failed machine kept its state, so the next roll ran nothing and succeeded.
- A resumed roll ran the command of a machine again for a node that had returned, without a lease for the machine's other
  node.
- The swaps of two failed disks in different racks waited for each other, because the running nodes of each machine had to
  keep 11 pieces.

## Cause

The exemption of a named node did not include its machine. The copy preceded everything that reads the state, and `--restart`
kept the id of the old disk. The state did not record that a run had finished. A node whose command had succeeded was never
leased again.

## Fix

The swap takes its lock, loads its state and makes its checks before the copy, and `--restart` forgets the old disk. The
nodes on a named node's machine are exempt too. A finished run marks the state, and a later run with nothing left to do
begins again. A wave leases every node of a machine that has a remaining command.

By default, the swap of a failed disk leaves 10 pieces if only other failed nodes block it. Writes then have no slack during
that lease, which the command prints. An explicit `--min-pieces 11` forbids it.

## Tests

`test_saved_progress.py` and `test_undrain_ends_a_swap_before_its_command`.
