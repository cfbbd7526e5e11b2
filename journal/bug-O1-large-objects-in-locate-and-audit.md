# O1: `object locate` and the audit failed for large objects

**Found by** an independent model-run test of the operator's tools. `locate` said that an intact video did not exist. One large
object, or two fences during a page, failed the audit and its manifest.

**Cause.** An owner replies after it has read whole pieces, and the calls had fixed timeouts of 10 to 120 s. No reply counted as
absence. A page's own duration counted against the time for retries.

**Fix.** Both wait while the owner answers pings and the map has it up; a stalled disk is marked down. A page is repeated after every
fence that a newer map explains. With fewer than 8 synced replies, `locate` exits 1 with `"exists": null`. At first it did so only without a live version, and
an independent model-run test got `true` for a deleted object from one stale owner. An owner keeps a page through a fence that leaves it the slot.

**Tests.** `LocateObjectTest.WaitsForOwnersThatReadALargePiece`, `LargeAuditTest` and `test_locate_reports_no_absence_without_a_read_quorum`.

**Cost.** Without `--timeout`, `locate` takes as long as the slowest disk.
