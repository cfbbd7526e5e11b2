# L23: a completed upload was listed as open

**Found by** a model-made review of the manual, which had it as a caveat. After gateway kills, 19 uploads were listed beside their objects in three runs, and none with the fix.

**Symptom.** ListMultipartUploads showed an upload whose object had been read. After an overwrite, ListParts and UploadPart succeeded too.
An abort never harmed the object, whose record links the blobs: `AbortKeepsEveryPieceOfTheObject` passes without the fix.

**Cause.** The gateway died between the commits of the object and of the upload's tombstone. Only the key's acceptance then shows the completion.

| Option | Outcome |
|---|---|
| Nodes list the acceptances with the uploads | By reading: that is [H9](bug-H9-registers-slow-upload-listing.md) again |
| The listing finishes each completion | By reading: it would need 10 owners, and a listing is promised with 8 |
| Read the registers, the object and the upload again, for each listed upload | 1.2 s per 1,000 uploads |
| Read the promise, and more only if it exists or a checkpoint may have collected it | Chosen: 0.4 s |

**Fix.** `detect_closed_upload`. A covered acceptance counts as chosen if no higher ballot is promised after its read. The proposal finisher then
writes the tombstone. An acceptance can list 10,000 blobs, so each gateway thread remembers the upload of the last 4,096.

**Tests.** `InterruptedCompletionTest`. The random simulation checks that no upload is listed after a read of its object, or after a listing without it.
Mixing these listings into the history of the open record was a wrong first attempt: that record outlasts the completion.

**Cost.** One to three reads per listed upload, part and ListParts. A page of 1,000 uploads took 0.37 to 0.40 s instead of 8 to 15 ms
(12 nodes on one machine, load average 70 to 90). Keys without an open upload cost nothing. An upload that a gateway of release 0.2 has left open
has no acceptance, and is listed until a request names it or it expires.

## Regressions of the first fix

An independent model-run test found both.

| Symptom | Cause | Fix and test |
|---|---|---|
| The listing got 503 with 9 owners | We took a higher promise for rare, but each failed repetition leaves one | An object from the upload proves the choice. `NineOwnersListNoCompletedUploadAfterAFailedRepetition` |
| An upload was open again after `NoSuchUpload` | A running checkpoint collected the acceptance before the finisher ran | The request itself commits the tombstone, and ignores a failure. `ListingClosesAnUploadBeforeItOmitsIt` |

Two cases remained: [L26](bug-L26-paused-completion-closes-an-upload.md) and [L27](bug-L27-upload-listing-needs-a-write-quorum.md).
