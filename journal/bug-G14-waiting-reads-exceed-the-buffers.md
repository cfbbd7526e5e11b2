# G14: reads without a quorum exceeded `--buffer-memory`

**Found by** a model-made review of the manual, which had it as a caveat.

**Symptom.** With 5 of 12 nodes frozen, 4,000 simultaneous GETs of 1 MiB took a gateway without a cache to 3.5 GiB, against a bound of 2 GiB (two runs). With 0 or 2
frozen nodes it stayed below 0.9 GiB.

**Cause.** A GET reserves 128 KiB until it knows the size, and held the first rows of 7 owners while it waited for the eighth.

| Option | Outcome |
|---|---|
| Reserve 1 MiB | By reading: an eighth of the concurrent small GETs |
| Above a count or a byte limit, read the record first | By reading: an overload would double the requests to the nodes |
| Discard blocks over 16 KiB while 5 owners have been silent for 500 ms | Chosen: 1.4 to 1.7 GiB in three runs, and every GET succeeded after the thaw |

**Test.** `ReadTest.KeepsNoBlocksWhileItWaitsForUnreachableOwners`.

**Cost.** Such a read fetches its first rows again. The bound is still not strict: the first rows of reads that advance, and those that arrive
in the first 500 ms of an outage, have no reservation.
