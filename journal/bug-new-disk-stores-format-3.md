# A new disk stored the revision of a null version in format 3

**Found by** seed 87 of the random simulation with versions, after [the rebase](rebase.md) had changed its schedule. It was not reproduced on real processes.

**Symptom.** After a node had started on an empty disk, its records of one group never became equal to those of the other owners. It had a revision of a null version with another kind and without its superseded date.

**Cause.** By reading: a new store has format 3 until the node has raised it, and a pull can precede that. Format 3 packs the date and infers the kind, and only the dates of heads are merged later.

**Fix.** A record that no cluster of feature version 3 can have is not reduced.

**Test.** `RecordFormatTest.Format3KeepsTheSupersededDateOfAVersionKey`.
