# G2: waiting writes took the buffers of reads

**Found by** an independent model-run stress test. Without a monitor majority, a third of the GETs got `SlowDown`.

**Cause.** PUTs of up to 1 MiB and GETs queued for the same pool, and each PUT held its buffer for the 3 s of its probe.

**Fix.** An eighth of that pool is now only for GETs, and another only for listings, which my first fix had left with the writes, as an
independent model-run test showed. Both also take free space of the rest, but never wait for it. Checking the
majority before the reservation would have left the same effect of frozen nodes, slow disks and slow listings.

**Test.** `HttpTest.WaitingWritesDelayNoRead`.

**Cost.** Small writes and listings have 3/16 of `buffer_memory` instead of 4/16.
