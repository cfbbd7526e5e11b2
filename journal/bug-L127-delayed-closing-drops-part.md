# L127: a delayed completion or abort dropped a part that was uploaded a second later

**Found by** a model-run tester's matrix of delayed and later requests, in each kind of bucket.

**Cause.** Each part has its own order of arrival, which neither a completion nor an abort consulted.

**Fix.** A completion or abort that is over 250 ms old lists the parts within its ballot, and gets 503 if one is dated over 250 ms after its arrival. The writer of a part that this listing misses sees the ballot's promise.

**Left.** This compares dates, so the 250 ms grow by the difference between the two gateways' cluster times. An exact order would need a queue per upload on the owners, which every part would have to enter.
An abort that has already proposed, or that full owners force to skip its ballot, does not check.

**Test.** `DelayedClosingTest`. The **open** rest has the expected failure `test_delayed_abort_keeps_a_later_part_despite_clock_skew`, in which one gateway and 6 of 12 nodes are 5 s behind.
A wrong clock of only one gateway, 5 s either way, dropped no part in 16 trials, because its cluster time is the owners' median.

**Cost.** One more listing of the parts for a completion or abort that is over 250 ms old.
