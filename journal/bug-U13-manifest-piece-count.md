# U13: the manifest gave a readable object fewer than 8 pieces

**Found by** a model-made design review.

**Symptom.** Six owners had one damaged block each, all in different rows. The manifest reported 6 pieces and so a loss, although each row had 11 blocks.

**Cause.** An audit reported only whether a whole piece was intact, but decoding is by row.

**Fix.** The owner of a damaged piece also returns the ranges of its missing rows, and `verified_piece_count` is the count of the worst row.
A node of release 0.2 omits them, so its damaged piece still counts in no row.

**Test.** `ManifestTest.CountsThePiecesOfTheMostDamagedRow` fails if only intact pieces are counted.

**Cost.** One appended field in `AuditedRecord`, and an index lookup for each blob of a damaged piece.
