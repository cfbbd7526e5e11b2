# O10: a lease was listed with too late an expiry

**Found by** an independent model-run test that recorded clients' requests.

**Symptom.** A leader whose wall clock was 1 h ahead granted a lease. After the clock was corrected, the node was marked out 1 h before the listed `NO REBUILD BEFORE`.

**Cause.** The list showed the wall time in the map, while the timer runs on the monotonic clock.

**Fix.** It shows the earlier of the two. The timer alone would be wrong too: it restarts with a monitor, and another leader can have an earlier one.

**Test.** `MaintenanceTest.ListedExpiryIsNotLateAfterAGrantWithAFastClock`, which failed before.

**Cost.** None.
