# T8: the availability check requires a read of an object with 7 reachable pieces

**Found by** seed 92003374 of the cluster simulation. **Open; no fix was tried.**

**Symptom.** `availability: kind=2 of key=d000/k0002 on gateway=gw4 failed after 227 ms with a healthy quorum: cannot decode the latest version`.

**Probable cause.** By the run's log, the object had 7 reachable pieces when the operator declared nodes lost. Their slots got new
owners, which reported that the object has fewer than 8 pieces. The check then took the group for healthy, and required the read to
succeed, whereas the manual lets reads of a lost object fail. We did not trace where each missing piece was, so a bug of the product
is not excluded, and the check is unchanged.

**Test.** `FailedSeedTest.AvailabilityCheckHoldsAfterNodesAreDeclaredLost` is the expected failure. A change of the simulated schedule can make it pass without a fix.
