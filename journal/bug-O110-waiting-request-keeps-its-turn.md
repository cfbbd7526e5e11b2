# O110: a waiting request whose barrier times out blocks all later ones

**Found by** a model-run tester of the operator's tools, on 0.4.0. One node completed no barrier, so a roll repeated its own without end. The safe request for the lease to repair that node got `WAIT_TIMEOUT`.

**Cause.** The roll's request kept its turn, and began the next barrier first.

**Fix.** A request moves to the end of the queue when its barrier times out. A later request still waits for up to one `barrier_timeout`, 15 s of its default 30 s.

**Test.** `MaintenanceTest.WaitingRequestWhoseBarrierTimesOutLetsALaterOnePass`. The tester's script passes.
