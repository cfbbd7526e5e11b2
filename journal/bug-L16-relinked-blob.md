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

## Scans of several pages

**Found by** a model-made reading of the fix, and then reproduced in the simulator.

**Symptom.** With over 256 incomplete writes, a catch-up finished without a blob that two gateways with skewed clocks kept relinking.

**Cause.** Only one page is atomic. A record that moves from after the cursor to before it is on no page, so the scan saw neither a link nor a vanished record.

**Fix.** The store reports each linking record that it stores without its pieces. A scan is repeated if that has happened before one of its later pages.

**Rejected by reading.** Repeating the scan after any change of the shard would never end under load. One listing of all ids would block the event loop.

**Test.** `RelinkBehindCursorTest`, with 600 staged writes, failed before. It stores the revisions directly, to alternate their ids.

**Cost.** A further scan in that case.
