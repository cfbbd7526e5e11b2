# U13: the manifest gave a readable object fewer than 8 pieces

**Found by** a model-made design review.

**Symptom.** Six owners had one damaged block each, all in different rows. The manifest reported 6 pieces and so a loss, although each row had 11 blocks.

**Cause.** An audit reported only whether a whole piece was intact, but decoding is by row.

**Fix.** The owner of a damaged piece also returns the ranges of its missing rows, and `verified_piece_count` is the count of the worst row.
A node of release 0.2 omits them, so its damaged piece still counts in no row.

**Test.** `ManifestTest.CountsThePiecesOfTheMostDamagedRow` fails if only intact pieces are counted.

**Cost.** One appended field in `AuditedRecord`.

## The first fix counted repaired pieces as verified

An independent model-run test of the operator's tools found 448 of 697 damaged pieces counted in the manifest. The owner asked its index
for the missing rows after the verification of the whole page. By then the repair that the verification had started had stored them
again, unread. `Store::verify_blobs` now returns a flag for each row, and the audit reports those. The index never lacked the rows of an
unlinked segment either, and these are now reported too.

`ManifestTest.CountsNoDamagedPieceThatIsRepairedDuringTheAudit` had 36 of 40 objects at 12 pieces without this. The cost is one bit per
row of a page.
