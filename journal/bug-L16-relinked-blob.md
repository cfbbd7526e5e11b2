# L16: a completion or a tag change let a new owner report a slot as verified without its pieces

**Found by** an independent model-run test of the core.

**Symptom.** The source of a move deleted its shard when the destination had 7 of 64 MiB. A rebuild reported 12 pieces after 4 of 64 MiB, and
decoded the rest without a budget.

**Cause.** A repair listed a page of incomplete writes, and ignored each one that had vanished by its turn. But a completion or a revision removes a
record and keeps its blobs, under a new id that the last page no longer lists. With skewed clocks, that id can also lie before the cursor.

**Fix.** `repair_shard` scans again, for records that link other blobs, until a scan meets no such record and no vanished one. Rebuilds, switches,
catch-ups and lease barriers share it. Repairing every new record in those scans would never end under load.

**Test.** `RelinkedBlobTest`, with one tag change and with eight; both failed before.

**Cost.** One more listing per repair, which returns at once if nothing is incomplete.

**What remains, by reading.** The last scan is atomic only up to 256 incomplete writes. With more, a record can still escape if it is relinked to
an id before the cursor in two successive scans. Its write has 10 other pieces, and anti-entropy repairs it.

This gap has not been reproduced, and has no test. The second relink must come between two pages of a scan that repairs nothing, from a gateway whose clock is behind.
