# M7: unsafe removals and recoveries were accepted

**Found by** two independent model-run tests, of the monitors and of earlier leads.

| Symptom | Cause | Fix |
|---|---|---|
| `monitor remove` destroyed the majority | A monitor counted for 1.2 s after its failure | Only replies to a round after the request count |
| Two removals ignored granted leases | Both evaluated the old membership | Removals are serialized, and no lease begins during one |
| A removal during a roll cost the majority; a test of the first fix found this | It counted the monitor that the roll was restarting | That monitor counts as down |
| So did a removal beside an idle follower with a stalled disk (same test) | It had nothing to write, so it answered | An empty entry precedes the round |
| A recovery replaced five working monitors (same test) | Only its link to the leader was cut | It also asks through the followers |
| `monitor recover` replaced four working monitors | It asked once for a leader, during an election | While a quorum answers without a leader, it waits for up to 10 s |

A quorum that answers is no reason to refuse by itself: monitors with stalled disks answer probes, and never elect a leader.

**Tests.** `MonitorRemovalTest` and `MonitorRecoveryTest.IsRefusedDuringAnElection`, which failed before.

**Cost.** A refusal of a removal takes about 1.2 s.

**At feature version 2**, followers forward no request, so a cut link still let the recovery proceed. It is now also refused if a monitor with the nodes' map names
a leader that does not answer, twice and 2 s apart, which outlasts the election timeout after a leader's death. `Version2RecoveryTest` was the expected failure.
