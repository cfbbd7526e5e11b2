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

## Tests

`OverwriteLoadTest.SaturatedOwnersDoNotPullBackFreedWrites`.

## Cost and rejected options

One insertion into a hash table per commit, and at most 100,000 ids per node. Recording the removals in the store instead
would miss a pulled stage that is queued behind the removal.

## The delay at a fixed rate

The same test found that one disk that cannot sustain a fixed rate delays writes by up to 15 s. Writers waited for it until their wait had
twice exceeded two samples, and a slow disk has long samples.

Clients that wait for their responses have no more writes in progress during the pacing than before it. So if the oldest writer has waited
for 1.5 s, and the waiting writes cost twice what can have been in progress before, the owner is slow for a minute at once. That ends early
if writers wait without it too. Both cases of `FixedRateLoadTest` failed before, with 6.5 and 10.8 s.

We compared variants in the simulator, with 5 fixed rates and 2 seeds, and with 6 closed loads and 3 seeds.

| Bound of the writes in progress | Slowest write at a fixed rate | Two disks at half speed under 512 writers |
|---|---|---|
| The rate times the moving average of the latency, and two aborts (the first candidate, with 3 seeds and partly other rates) | Up to 16 s | Not run |
| The same, and one abort | Not run for all | Left out with every seed. The average is taken after the last, fastest rounds of a batch |
| The rate times the maximum latency, unless the sample ended early | Up to 19 s, because most first samples end early | Kept |
| The same, unless the sample is shorter than two such latencies (chosen) | 1.8 to 3.9 s | Kept |

The cost is that such a disk misses writes sooner, and shows `NODE_SLOW`. A fixed rate that exceeds all disks still builds a queue.
