# G109: a read of the null version needs a write quorum after an interrupted rebase

**Found** by a model-run review of [the rebase](rebase.md), which introduced it.

**Symptom.** In a suspended bucket, a gateway is killed between the rebases of a head and of its null version, and a stalled write then enters the latter.
Until the head is refreshed, a GET with `versionId=null` gets 503 with 3 nodes down (16 of 60 keys) or without the monitors (17 of 60). A plain GET works.

**Cause.** That read refreshes the head, so that the two agree, and a refresh is a write. Before, the two reads disagreed.

**Fix.** If it cannot refresh the head, the stalled write has not taken effect. The read then returns the head, if that shows a null version. It costs nothing otherwise.

**Test.** `UnreachableCommitTest.NullVersionIsReadableAfterAnInterruptedRebase`.

**Open.** If the stalled write was the key's first since the suspension, the head shows a numbered version or none, and the read still gets 503. `NullVersionBelowANumberedOneIsReadableAfterAnInterruptedRebase` is the expected failure.

| Rejected by reasoning | Why |
|---|---|
| Refresh on 8 owners | A link needs the monitors, or caches would keep the earlier head |
| Read the record below the stalled write | A checkpoint may have removed it, which looks like an absent version |
| Rebase the null version first | The head could then show the stalled write, and a refresh would undo it |
