# L3: an upload looked open beside its object

**Found by** a model's reading of the fix of [L3](bug-L3-repeated-completion.md), and reproduced in the simulator.

**Symptom.** After a gateway had died between the commits of the object and of the upload's tombstone, an abort succeeded although the object existed.
ListParts and UploadPart also succeeded, for parts that no completion could use.

**Cause.** An abort finished only a completion whose object was uncommitted. The other two read only the upload's record.

**Fix.** An abort also closes the upload of a committed completion, and then gets `NoSuchUpload`. ListParts and UploadPart read the object, and close the
upload if it is from there. Reading the acceptance instead would also cover an object that is overwritten by then, but that record can list 10,000 blobs,
which each part of the key's next upload would fetch. [L23](bug-L23-completed-upload-is-listed.md) later added that, and the listing.

**Tests.** `AbortAfterACrashAtAnyStepSucceedsOnlyWithoutAnObject` and `UploadThatIsLeftOpenBesideItsObjectHasNoParts`.
The random simulation then showed the same cause: a repetition that overlapped a DELETE got NoSuchUpload, and the upload was listed afterwards.
`RepetitionThatOverlapsADeletionLeavesTheUploadClosed` fails without the fix.

**Cost.** One more read per part and per ListParts.
