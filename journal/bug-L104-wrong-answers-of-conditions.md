# L104: a false 412 for a size, and a cancelled PUT that was stored

**Found by** two model-run testers, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `x-amz-if-match-size` got 412 in 132 to 250 of 300 races with an overwrite of the same size | A condition saw no size, so the deletion compared the ETag of an earlier read | A condition gets a `ConditionSubject`, which has the size | `DeletionComparesTheSizeOfTheNewObject` |
| 48 to 63 of 256 PUTs with `400 RequestTimeout` were stored | The attempt after a fence checked for a close although the commit had begun | Only a write that has sent no commit checks | `CloseDoesNotCancelACommitThatAFenceRepeats` |

Repeating the deletion after each change of the ETag would have kept the condition's type, but never ends on a busy key. The fix costs one copy of the attributes per check.

## Dates

The false 304 after a collection no longer shows since [the dates follow the owners' clocks](bug-L116-one-clock-dates-objects.md). `If-Unmodified-Since` still passes for other bytes of the same second; [the date rule](date-rule.md) has the argument that no fix is possible.
