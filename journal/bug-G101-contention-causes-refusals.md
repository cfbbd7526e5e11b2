# G101: a DeleteObjects was refused because of its own removals

**Found by** three model-run testers, on real processes. [M37](bug-M37-contended-write-is-refused.md) and [G23](bug-G23-contended-version-change-is-refused.md) have the same root, and are fixed with it.

**Symptom.** 3 of 6 batches with 10 versions of each of 100 keys got 503 without a fault.

**Cause.** All versions of a name had one history, and a write was judged after its wait. The entries of a batch have one arrival, and after 1 s any difference between the owners' estimates counted as a later write.

**Fix.** With [tickets](tickets.md), a write is judged when it enters the queue, later writes wait for it, and each numbered version has its own queue.

**Tests.** `SlowBatchRemovesEachVersionOfAName`, `RefusesNoWriteOfAVersionedName`, and the former expected failures of M37 and G23. The availability checker again excuses a refusal only after 1 s,
and only beside a concurrent write: before, one failed write excused each later refusal of its key.
