# H14: after a refused tag change, deleting a lost object no longer unblocked its group

**Found by** an independent model-run test of the core.

**Symptom.** The group stayed at 7 available pieces, and leases and `node remove` were refused, although the audit named no lost object.

**Cause.** The refused revision stayed as a staged record that links the lost blob. Its skip was provisional, since nodes that are out could make it
decodable. Only a checkpoint removes that record, and a checkpoint needs 12 synced slots.

**Fix.** The skip of a staged write that links other writes' blobs is never provisional. While those blobs are needed, the base version or the parts link them too,
and their own skips hold the slot.

**Test.** `LostObjectTest.DeletionAfterARefusedRevisionFinishesTheRebuild`.

**Cost.** None in speed or format.
