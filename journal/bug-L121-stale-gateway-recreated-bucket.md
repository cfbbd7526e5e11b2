# L121: a gateway with an outdated map answered for a bucket that had been created again

**Found by** a model-run tester, in 6 of 6 runs with a gateway that lost the monitors for 1 s. `DELETE ?versionId` got 204 and the version stayed. A copy from that version, and a conditional entry of DeleteObjects, got a false 404.

**Cause.** A successful write skips the confirmation of its bucket, because the owners refuse the writes of a deleted one. These requests write nothing, or report the refusal within a 200.
The copy returned the error of its version's selection before it confirmed the source's bucket.

**Fix.** A deletion with a version id, a batch with a version id or a refused entry, and a failed selection of a copy's source confirm the bucket in the map that their reads have fetched. The batch does so before its result is sent.
Confirming every deletion was rejected: one that empties a bucket would get `NoSuchBucket` if another client deletes the bucket at once.

**Test.** `StaleAnswerTest`.

**Cost.** A lookup in the local map. The removal of a bucket's last version can get that `NoSuchBucket`.
