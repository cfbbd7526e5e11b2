# H3: drains, swaps and rebalances collapsed on hard disks

**Found by** an independent model-run test of maintenance, on the hard-disk model.

**Symptom.** With 19 destinations, 6 MiB arrived in the first 5 s, and 2.5 MiB in the next 75 s.

**Cause.** Each destination keeps 16 MiB in flight with a timeout of 5 s. The source put every read into the disk's queue, and executed it
long after its caller had given up. The retries kept the queue that long. Rebuilds collapsed in the same way.

**Fix.** Background reads wait in a `ReadQueue` on the source, one for moves and one for repairs. It admits what the disk has recently served in 250 ms, and refuses a
waiting read whose reply could not arrive in time. The requester repeats only the refused call, because a failed decoding would waste the reads of
the other holders. Copies have their own buffers on the destination, so a slow source delays no catch-up.

**Rejected by reading.** A window on the destination alone: 20 destinations with one request each can still exceed 5 s. A fixed limit on the source: it is
either too low for flash, or too high for a disk that clients keep busy.

**Tests.** `SlowSourceTest`: a drain and a rebuild finish within twice the disk's time, and read no piece twice. Both failed before. The first script
copied its 47 MiB in 25 s.

**Cost.** Up to 16 MiB more on a destination.
