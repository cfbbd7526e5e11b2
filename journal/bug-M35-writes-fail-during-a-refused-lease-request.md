# M35: writes failed with two racks down while a lease request was undecided

**Found by** `./dev audit --nodes 240`, in the schedule `random` with seed 1, on a machine that also ran simulations.
**Open; no fix was tried, and it has no test.** The same command had passed on e33b288. We did not repeat the run.

**Symptom.** `write_within_budget` failed for 3 of 6,588 writes: 503 after 1.03 s, with `accepted_count=9`. No other check failed.

**Sequence.** Rack r06 was down. A lease was requested for r11, and r09 was killed 0.7 s later. The three writes began during that
kill. They failed just as the request was refused with `TOO_FEW_PIECES`.

**Probable cause,** not confirmed: the owner in r11 did not count for these writes while its lease was pending.
