# G112: a paused conditional write does not learn its outcome (open)

**Found by** reading the protocol, and reproduced in the simulator.

**Symptom.** A gateway pauses after its proposal, and 128 further conditional writes of the key succeed. The request gets 503, although it may have taken effect. No answer is wrong.

**Cause.** The acceptance lists only the last 128 writes, and each ballot stores that list on 10 owners.

No fix was tried. Keeping the ids by age would make each ballot of a busy key store those of a whole `max_write_duration`.

**Test.** The expected failure `DelayedWriteTest.ConditionalWriteLearnsItsOutcomeAfterManyOthers`.
