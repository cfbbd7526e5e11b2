# G109: a read of the null version needs a write quorum after an interrupted rebase (open)

**Found** by a model-run review of [the rebase](rebase.md), which introduced it.

**Symptom.** In a suspended bucket, a gateway is killed between the rebases of a head and of its null version, and a stalled write then enters the latter.
Until the head is refreshed, a GET with `versionId=null` gets 503 with 3 nodes down (16 of 60 keys) or without the monitors (17 of 60). A plain GET works.

**Cause.** That read refreshes the head, so that the two agree, and a refresh is a write. Before, the two reads disagreed. No fix was tried, and there is no test yet.
