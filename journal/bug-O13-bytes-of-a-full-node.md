# O13: the status of a full node does not match its disk

**Found by** seed 92003398 of the cluster simulation. **Open; no fix was tried.**

**Symptom.** `status: node=r03n1 has used_bytes=392336 reclaimable_bytes=116909 capacity_bytes=1440478, unlike its disk`, 17 s after
the node's file system had filled up and it had released its `reserve` file.

**Cause.** Unknown. The check fails if the status differs from the store's usage, or if the capacity exceeds the disk by more than
the reserve. We did not determine which of the two applies, or whether the check is too strict after a release of the reserve.

**Test.** `FailedSeedTest.StatusHasTheBytesOfAFullNode` is the expected failure. A change of the simulated schedule can make it pass without a fix.

Seed 92021556 fails the same check. We did not examine whether its trigger is the same.
