# U6: saturated owners pulled back the writes that they had freed

## Found by

A model-run load test of the flow control.

## Symptom

With 120 uploaders of few keys on slow disks and no fault, nodes repaired pieces, and groups showed too few available ones.
In the simulator, with 2 or 8 keys and the 5 s limit of a backlog, all 6 runs lost available pieces, 3 of them every one. No
write failed.

## Cause

The owners are seconds apart. One had committed a write and freed it after an overwrite, while another still had it staged. A
stage has no tag, so the first owner could not tell that it was obsolete, and pulled it. It then lacked the piece, and the
record spread to the other owners.

## Fix

A node remembers for 20 to 40 s the ids of the writes whose version it has received, and anti-entropy leaves out their
stages. Syncs, barriers and checkpoints still pull everything. In 12 runs with 2 to 32 keys, nothing was repaired, and every
group kept 12 pieces.

The delay of writes by one disk that cannot sustain a fixed rate is the trade-off that [flow-control.md](flow-control.md)
describes. It fails no write, and is unchanged.

## Tests

`OverwriteLoadTest.SaturatedOwnersDoNotPullBackFreedWrites`.

## Cost and rejected options

One insertion into a hash table per commit, and at most 100,000 ids per node. Recording the removals in the store instead
would miss a pulled stage that is queued behind the removal.

## What remains

`FixedRateLoadTest.OneSlowDiskDelaysNoWrite` shows the delay as an expected failure. It stops its load at the first write over 3 s, and the slowest one took 7.2 s.
