# L11: a PUT into a deleted bucket was acknowledged

**Found by** an independent model-run test of the object layer.

**Symptom.** During a slow PUT, its bucket and 4,096 others were deleted. The PUT got 200, and the object did not exist.

**Cause.** Owners refuse only the deleted buckets that the map still names, and the gateway trusted a successful write.

**Fix.** If the map has changed during a write and does not name its bucket as deleted, the gateway confirms that the bucket exists. Confirming it
after every write would fail a PUT that took effect just before its object and its bucket were deleted.

**Test.** `UploadFailsAfterADeletionThatTheMapNoLongerNames`.

**Cost.** One lookup in the local map. The refused write's pieces stay on the disks, like the other records of such buckets.
