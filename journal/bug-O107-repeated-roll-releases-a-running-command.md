# O107: a repeated roll releases the lease of a command that still runs

**Found by** a model-run tester of the operator's tools, on 0.4.0.

**How it showed.** A roll was killed during a package upgrade, which went on. The repeated command failed on the package manager's lock, and the roll released the lease after `--settle-time`. Two racks got leases, the first machine rebooted, and 9 pieces remained.

**Cause.** The settling time covers only the command that the roll has seen end.

**Fix.** A failure under a lease from an earlier run keeps the machine's leases, as a command that was ended at its deadline does. They expire after `--duration`, which is the cost.

**Test.** `test_failed_command_keeps_the_lease_of_an_earlier_run`.
