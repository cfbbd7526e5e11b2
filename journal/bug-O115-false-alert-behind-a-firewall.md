# O115: a false `READS_AT_RISK` behind a firewall that admits only open connections (open)

**Found by** a model-run review of [the probe on a new connection](bug-firewall-admits-only-open-connections.md), which causes it.

**Symptom.** After a lease check, the status counts no available piece, although no request fails. The fix stays, because a lease was unsafe without it.

**Cause.** A gateway reports such a node as unreachable, like one that answers no ping, and the status subtracts every unreachable node. A separate state in the report was not attempted.

**Test.** The expected failure in `GatewaysThatCanOpenNoConnectionStayReadyAndRefuseALease`.
