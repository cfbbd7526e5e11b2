# O14: the status counts a piece that its node lacks

**Found by** seed 92025183 of the cluster simulation. **Open; the cause is unknown, and no fix was tried.**

**Symptom.** `status: counts a piece of group=1 that node=r02n1 lacks`.

**Test.** `FailedSeedTest.StatusCountsNoMissingPiece` is the expected failure. A change of the simulated schedule can make it pass without a fix.
