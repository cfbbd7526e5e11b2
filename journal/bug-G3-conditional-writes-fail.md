# G3, T1: conditional writes failed on a healthy cluster

**Found by** the simulation and the audit, whose checks were then relaxed (T1), and by independent model-run tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 503 at a checkpoint | A key without a record could mean that a creation was never committed, or that it was deleted and collected | A creation first commits a guard | `CheckpointAtAnyStepDoesNotFailTheWrite` |
| 503 throughout a lease | Owners refuse a proposal from before the write horizon, and only a checkpoint ended it | The next writer proposes a copy | `ExpiredProposalNeedsNoCheckpoint` |
| 503 while other buckets are deleted | A whole ballot had to fit between two fences | Each round is repeated by itself | `ContinualFencesDoNotFailTheWrite` |
| A failed write appeared long after a read had missed it | Only the key's next conditional write committed it | Its gateway finishes it after the outage | `ReadShowsTheOutcomeOfAFailedWriteSoonAfterTheOutage` |

A read can never prove that a failed write has no effect, because its gateway may have died. Letting reads run a ballot would make them need 10
owners. The manual now says to repeat the request. [H1](bug-H1-full-cluster.md) has the 507 of a conditional DELETE.

Collecting tombstones one checkpoint later would replace the guard, but doubles their space. Guards need feature version 3: a gateway of release 0.2
would take another's guard for proof that its own void proposal had succeeded.

The simulator and the audit excuse no failed conditional write any more, the final check has no retry, and P1 has no exception.

**Cost.** A creation has a fifth durable round. The acceptance has one more field and lists 128 writes.
