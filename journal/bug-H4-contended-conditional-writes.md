# H4: conditional writes of one key livelocked

**Found by** independent model-run tests of histories and of the object layer.

**Symptom.** 32 clients with `If-Match` got 5 to 10 successes and 15 to 36 times 503 in 20 s.

**Cause.** Each writer began with a promise, which preempted the running ballot. A preempted proposer needed another ballot just to learn that it had lost.

**Fix.** A writer reads the registers first, and waits while another ballot advances. It takes over after 100 ms plus 8 rounds without a step. Among
simultaneous promises the oldest write wins, so no clock matters. A loser learns its outcome from a committed later write. The limit of 64
ballots starts again when the object changes. A queue per gateway was rejected: it does not help across gateways, and its writers would time out one after the other in an outage.

**Tests.** `ManyIncrementsOfOneKeyAllGetAnAnswer` and `ManyWritersWhoseConditionsAlwaysHoldAllSucceed`. The first reproduction then had 336 successes and
no 503, in one run on a busy machine.

**Cost.** Three more reads per conditional write, and that timeout once after a gateway has died in a ballot.
