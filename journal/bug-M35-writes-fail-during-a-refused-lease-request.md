# M35: writes failed with two racks down while a lease request was undecided

**Found by** `./dev audit --nodes 240`, in the schedule `random` with seed 1: 3 of 6,588 writes got 503 after 1.03 s, with `accepted_count=9`.
One rack was down, a lease was requested for a second, and a third was killed 0.7 s later.

**Cause.** During a lease barrier, only its 10 owners count. A round gave up 1 s after one of them refused connections, and the monitors
withdraw the barrier only once they have detected that failure.

**Fix.** `OwnerRound` waits for the end of the barrier, for up to 15 s, if the owners that it leaves out would complete the quorum. The withdrawal fences the round,
so every caller repeats it as after any fence. A first prototype retried in `save_version`. By reading, that misses the batches of a large upload and the rounds that finish another writer's record.

**Test.** `PendingLeaseTest` kills the owner at each step of six kinds of writes, and failed before. Its first version let the barrier complete, so that the lease
was granted. A failure beside a granted lease and another failure exceeds the guarantee.

**Cost.** Such a write takes until the withdrawal, about 3 s, instead of failing after 1 s.
