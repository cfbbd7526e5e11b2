# T6: a simulation process did not end, and named no seed

**Found by** a run of 150 seeds that had not ended after 5 minutes. Its seed is unknown.

**Cause.** Every timeout of a run is in virtual time, so a loop that does not advance that time never fails.

**Fix.** `SeedWatchdog` prints the seed and ends the process after 10 minutes of real time. It uses a signal, since a second thread would slow every run.

**Test.** `SeedWatchdogDeathTest` runs events without a delay for ever.

## Seed 7420147 is slow, and does not hang

That seed of commit 5737699 had been stopped after 110 s. Replayed, it passes after 125 s, with 11,668 power cuts of the cluster in 1,825 virtual seconds.
Faults continue until 1,000 operations have completed, and they are skipped only below 20 operations in 60 s. This seed completes about 33.

The present code can be as slow. With only that fault, at a mean interval of 150 ms, three seeds passed after 127, 135 and 173 s, on a loaded machine. They took
2,107 to 2,395 virtual seconds. The faults are unchanged, since fewer would weaken the test. A sanitizer build could exceed the watchdog's limit on such a seed.

The run of 150 seeds may have had the same cause, but that cannot be checked without its seed.
