# L27: ListMultipartUploads got 503 with 8 or 9 owners

**Found by** a model's reading of the fix of [L23](bug-L23-completed-upload-is-listed.md).

**Symptom.** A gateway died after it had committed the object of an upload, and a PUT replaced that. With 4 owners down, an abort failed.
Each later listing that included the upload got 503.

**Cause.** The abort left a promise above the acceptance. No read can then tell whether the completion was chosen, so the listing ran a ballot, which needed 10 owners.
We first tried a repeated completion instead of the abort, and that did not reproduce it.

**Fix.** The reader's ballot of [L26](bug-L26-paused-completion-closes-an-upload.md) needs 8 owners.

**Test.** `EightOwnersListNoOverwrittenUploadAfterAFailedAbort`.

**Cost.** That of L26.
