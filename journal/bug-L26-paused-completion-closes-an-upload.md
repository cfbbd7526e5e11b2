# L26: a paused completion closed an upload that was open after an overwrite

**Found by** an independent model-run test of the fix of [L23](bug-L23-completed-upload-is-listed.md): 7 of 2,880 uploads with a paused gateway, and 0 of 4,416 with a killed one.

**Symptom.** A gateway paused within a completion. A PUT of the key succeeded, and then ListParts, UploadPart or the listing showed the upload as open.
After the pause the upload was closed, and its object never appeared. The key's own history was linearizable; together with the upload's it was not.

**Cause.** The completion had chosen its tag before the PUT, so it took effect before it. The reads could not see its proposal yet.

| Option | Outcome |
|---|---|
| A read that finds an unfinished ballot ends it | By reading: it misses a pause before the promise |
| A completion takes a new tag if the object is higher at its proposal | By reading: it misses a pause after that read |
| A covered completion is void unless its gateway confirms it | By reading: the confirmation races with the readers, as the proposal does |
| The first two together | Chosen |

**Fix.** A ballot that reads a higher version makes that the base of its completion, as for a conditional write. `detect_closed_upload` answers only by a chosen
acceptance, and after a timeout gets the present one chosen. We had assumed that this needs 10 owners. But Paxos only needs each read to see the registers, which 8 owners
ensure, as in a write-back. The reader commits no object and sends no notice, so its ballot frees nothing.

With a fixed timeout, frequent listings could starve a completion on slow disks. A ballot's counter already shows the age of its write, so the timeout grows with that.

**Tests.** In `InterruptedCompletionTest`: `PausedCompletionFollowsAnOverwriteAfterWhichItsUploadWasOpen`, `ListingOrdersAWriteAndACompletionThatIsPausedAtAnyStep` and
`UploadThatEightOwnersListStaysOpenDespiteAMinorityProposal`.

The random workload had let ListParts and UploadPart succeed after a listing without the upload. They now make the same check as the S3 layer, and share one history
with the listing. A completion must also follow each of their answers "open" in the object's history. That check found this bug in the old code within 300 seeds.

**Cost.** One more read for a key with a ballot, unless the gateway remembers its acceptance. If the key also has a record, these requests wait for a running ballot.
The first one after an interrupted ballot takes 250 ms and two durable rounds more, and up to 8 s if that write had long been contended. A listing does that for 32 uploads at a time.

## Owners that refuse the ballot

If 5 owners have no space even for a deletion, they refuse the reader's ballot. The first fix then showed the upload as open, so that it could be found and aborted.
The simulator showed the original symptom in that state. Our reason was also wrong: the registers of a stored key are admitted like its deletion, so by reading these owners refuse the abort too.

The request now gets 507. Aborts, the expiry of uploads and the deletion of a bucket do not use this answer. The test is `PausedCompletionFollowsEachOpenAnswerOfFullOwners`.

**Cost.** In that state, a page of ListMultipartUploads fails as a whole if one of its keys has a record and an unfinished ballot.

## Regression of the first fix

An independent model-run test found that a slow gateway starved on a contended key: medians of 5 to 25 s, and 503 for 3 of 33 requests. It needed an interval without a new promise,
even after its own ballot had won. Our own measurement had used equally fast gateways. The fix of L31 had the same flaw.

Waiting only for the first ballot that was read is wrong, as [L31](bug-L31-settlement-trusts-a-preempted-ballot.md) shows. `ChoiceTracker` instead also accepts the own ballot, and a committed
write that an earlier acceptance lacked. The same case now has medians of 1.6 to 2.2 s, a maximum of 3.4 s (1.4 s before L26) and no failure in 53 requests. The test is `ContendedUploadTest`.
