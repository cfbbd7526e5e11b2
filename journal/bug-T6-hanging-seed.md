# T6: a simulation process did not end, and named no seed

**Found by** a run of 150 seeds that had not ended after 5 minutes. Its seed is unknown.

**Cause.** Every timeout of a run is in virtual time, so a loop that does not advance that time never fails.

**Fix.** `SeedWatchdog` prints the seed and ends the process after 10 minutes of real time. It uses a signal, since a second thread would slow every run.

**Test.** `SeedWatchdogDeathTest` runs events without a delay for ever.

No seed has hung since, so the cause of that one run is not known.
