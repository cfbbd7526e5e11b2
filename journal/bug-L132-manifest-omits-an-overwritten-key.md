# L132: an audit's manifest omitted a key that existed throughout

**Found by** a model's reading. The manual stated it as a limit. We reproduced it in the simulator.

**Cause.** An owner scans its shard by write id. An upload that began early has a low id, so it can commit behind the cursor, and remove a version that is ahead of it.

**Fix.** While an audit with a manifest runs, the owner notes the keys of the shard's commits. Each page names those that the later pages can miss, and the command looks up the ones that no owner has listed.

| Rejected by reading | Why |
|---|---|
| Name the keys of staged and vanished records | Drafted first. An upload has no record before its stage, and the replaced version is gone before its page is listed, so it missed the likeliest case |
| List all keys after the audit | It needs the set of all audited keys in memory, and would verify every new object, so an ingest could keep it from ending |
| Scan by key | The index has the keys of all groups in one order, and the scan by id reads in the order of the disk |

**Test.** `ManifestTest.ListsAKeyThatALongUploadOverwritesDuringTheAudit`.

**Cost.** A loop over the running audits for each write on a node. It needs feature version 5. An owner forgets the keys in a restart, or if the response of its last page is lost; one of the 12 suffices.

**Two faults of the fix,** found by a model's reading, and shown only by `AuditWatchListTest`. An owner noted 4,096 keys per page, and all 12 would omit the same further ones. The scan now continues at the first omitted write,
which can count a record twice; writes behind the cursor have 4,096 further entries. And a page that failed or whose response was lost took its keys with it. They now stay until the next page is requested.
