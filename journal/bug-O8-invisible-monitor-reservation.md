# O8: no tool showed the monitor that a failed roll had reserved

**Found by** an independent model-run test of the [reservation](bug-U7-roll-and-lease-gaps.md).

**Symptom.** After a failed `maintenance roll --monitor-exec`, leases got `MONITOR_MAJORITY` for up to `--node-timeout`. The status showed every monitor
in the quorum, `maintenance list` said that no node has a lease, and `maintenance release` seemed to have ended everything.

**Cause.** The reservation was an input of the decisions, but a part of no report.

**Fix.** The status and the responses of `maintenance list` and `release` have an appended field with the monitor and, once the renewals have stopped, the expiry.
The commands print what ends it, and the dashboard marks the monitor.

**Test.** `test_tools_show_the_reservation_of_a_failed_roll` failed before the fix.

**Rejected.** Letting `maintenance release` end the reservation would be unsafe, because the failed command may have scheduled a reboot. We added no health code,
because no process or piece is unavailable, and the reservation expires by itself.

**Cost.** One field that release 0.2.0 ignores.
