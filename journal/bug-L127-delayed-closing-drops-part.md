# L127: a delayed completion or abort dropped a part that was uploaded a second later

**Found by** a model-run tester's matrix of delayed and later requests, in each kind of bucket.

**Cause.** Each part has its own order of arrival, which neither a completion nor an abort consulted.

**Fix.** A completion or abort that is over 250 ms old lists the parts within its ballot, and gets 503 if one is dated over 250 ms after its arrival. The writer of a part that this listing misses sees the ballot's promise.

**Wrong clocks.** This compares dates, and with 6 of 12 nodes 5 s behind, two gateways had different medians, so a part was still dropped. The check now reads the clocks of all owners, and dates the
arrival by the lowest median that any 10 of them can give. That is the fifth lowest clock, and an owner that does not answer counts as the lowest. An exact order would need a queue per upload on the owners, which every part would have to enter.

**Tests.** `DelayedClosingTest`, and `test_delayed_abort_keeps_a_later_part_despite_clock_skew`.

**Cost, counted.** A completion or abort that is over 250 ms old has one more listing of the parts, and one round to 12 owners, which waits at most 100 ms. If 5 owners are slow or silent, it gets 503
until its last part is older than the error of those clocks.

**100 ms were not enough.** A model-run review put 4 owners 120 ms away, and one other clock 10 minutes behind. That clock was then the lowest median of 8 samples, and 15 of 15 completions got 503.
With fewer than 10 samples, a second round now waits for 10, as the ballot does. `OneSlowClockBesideDistantOwnersRefusesOnlyAnEarlierRequest` failed before.

**A preempted abort skipped the check.** It checked only before its first proposal. A model-run tester cut its gateway off for 1 s, and 32 of 93 acknowledged parts were dropped. Each proposal is now checked,
which left 18. The writer of a part also took a chosen abort without its commit for none, and now closes the upload.
The test is `AbortThatAPartHasPreemptedKeepsIt`.
