# L44 and L45: the removal of the null version races with a conditional write

**Symptoms,** in a suspended bucket, with the removal's gateway paused at each step:

- L44: a conditional write that arrives 300 ms after the removal is acknowledged, and the removal then deletes it. Unconditional writes were never lost: their tags are higher, and the key history refuses a removal that has read one.
- L45: a conditional removal and a conditional write both succeed on one base.

**Cause.** Two Paxos instances order them: that of the version key and that of the name. Neither saw the other's undecided or unlinked entry.

| Option | Verdict |
|---|---|
| Give every removal a tag below the conditional successors | It turns L44 into L45 |
| The write checks for a removal after its commit, and returns 503 | Not built. The write is visible meanwhile, and a repeated completion could acknowledge it. It does not fix L45 |
| Each ballot settles the other instance, and both wait for a running ballot | They wait for each other, and time out together. A write failed without a fault in the concurrent test |
| **The same, but the removal preempts at once** | Chosen. The slowest of 150 concurrent pairs took 60 ms of simulated time |

Each side has its promise before it settles the other instance. So the later settlement finishes the other entry, or preempts its ballot, whose repetition checks the condition and the order of arrival again.

**A second cause of L45.** A conditional removal has the content tag of its base and no blobs. `KeyPaxos::find_progress` took it for a void cancellation, so a settlement did not commit it, although its writer counted it as chosen.

**Cost.** A conditional write of an existing name in a versioned bucket without object lock has four more read rounds (counted in the code, not timed). An enabled bucket pays too, since it can be suspended before the proposal.

**Tests.** `NullRemovalTest`. The paused sweep showed both bugs before the fix. The model `versioning.pml` does not have this rule.
