# A drain during read errors deleted intact pieces

**Found by** an independent model-run test of the fixes for L4 and L9.

**Symptom.** Reads failed with EIO on 5 owners for a while, and the operator drained them. The moves finished without a byte, the sources deleted their
intact shards, and 20 of 20 objects were lost.

**Cause.** A source omits a quarantined block like an absent one. The new owner took that as proof that the source had nothing to give.

**Fix.** A slot retains all of its former owners for as long as its owner lacks the piece of a version. A flag for quarantined blocks in the reply would have
covered only this case; an old disk that is mounted by mistake also answers that it lacks a piece.

**Test.** `RetainedHolderTest.DrainDuringReadErrorsOfFiveSourcesLosesNoObject`.

**Cost.** A drained node keeps such a shard until the lost object is restored, deleted or overwritten, or until the node is declared lost and removed.
