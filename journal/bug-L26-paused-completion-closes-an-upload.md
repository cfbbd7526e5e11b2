# L26 (open): a paused completion closes an upload that was open after an overwrite

**Found by** an independent model-run test of the fix of [L23](bug-L23-completed-upload-is-listed.md): 7 of 2,880 uploads with a paused gateway, and 0 of 4,416 with a killed one.

**Symptom.** A gateway pauses within a completion. A PUT of the key succeeds, and then ListParts, UploadPart or the listing shows the upload as open.
After the pause the upload is closed, and its object never appears. The key's own history is linearizable; together with the upload's it is not.

**Cause.** The completion has chosen its tag before the PUT, so it takes effect before it. The reads could not see its proposal yet.

| Option | Outcome, by reading; none was built |
|---|---|
| A read that finds an unfinished ballot ends it | Reads would wait for running completions and need 10 owners. It misses a pause before the promise |
| A completion takes a new tag if the object is higher at its proposal | It misses a pause after that read |
| Both together | The one to try. It still needs an answer for 8 or 9 owners |

**Test.** `PausedCompletionFollowsAnOverwriteAfterWhichItsUploadWasOpen`, an expected failure.
