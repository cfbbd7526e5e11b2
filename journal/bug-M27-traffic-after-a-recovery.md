# M27: after a recovery, the status hid the traffic of restarted nodes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A rebalance of 9 MB was shown as `0B moved`. A lease that was younger than the backup had begun in 1970.

**Cause.** The monitors count what a process reports beyond its last counters. The recovery took those from the backup, although the node had restarted and counted from 0.
It took the times of leases and failures from the backup too. M19 had fixed the same mistake only for the record of the rebalance.

**Fix.** The recovery resets the counters of a node with another boot id, and the times of a node whose entry in the map differs. The status omits an unknown time.

**Tests.** `CountsTheTrafficOfANodeThatRestartedSinceTheBackup` and `ShowsNoStartTimeOfALeaseThatIsNewerThanTheBackup` failed before the fix.

**Cost.** None. What a process moved between the backup and its own end stays uncounted, because nothing that survives knows it.
