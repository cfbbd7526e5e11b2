# G18: drains end the download of a large, overwritten object

**Found by** an independent model-run test of maintenance.

**Symptom.** A key was overwritten during a GET at 5 MiB/s, and 6 of its owners were drained. With 2,000 MiB the connection closed in 3 of 3 runs, with 500 MiB
in 1 of 1, and with 200 MiB in 0 of 2. The group was otherwise empty. Without the overwrite, the download finished.

**Cause, by reading.** As in [G16](bug-G16-roll-ends-a-download.md), but for moves. A move copies no retained blob, and its release drops the source's at once. The gateway begins to restore
the rows only at the switch, and needs longer than the releases.

The same test found a second case. A clean stop of all nodes, 1.5 s after a deletion, ended a download before its last part of 1 MiB, in 3 of 3 runs. A stop kept
a blob of under 8 rows only after its renewal.

| Option | Outcome (the first two by reading) |
|---|---|
| The previous holder stays until its renewed blobs expire | One slow client would hold a drain for hours |
| A move copies the renewed blobs | Misses the 7.5 s before the first renewal |
| It also copies those freed in the last 15 s, after the switch | The first fix. An independent model-run test then saw a drain at 256 KiB/s copy 42 MB of deleted, unread objects within 2 s |
| It waits 1 s after the switch, which makes the gateway renew; up to 1 MiB is copied instead | Chosen |

**Fix.** The destination lists these blobs with `ListSupersededBlobsRequest` (feature version 3), and stores them under epoch 0, so its next collection
returns them to the retention. Its reads set `BlobRows::skips_renewal`: otherwise the copy itself would keep a deleted terabyte alive until it ended. It skips
the rows that it retains already, and the blobs for which it has no space; before the switch it leaves an eighth of its capacity free. A failure ends this copy and not the move.
A clean stop now keeps every retained blob.

The first version copied each blob from row 0 and gave up at a missing row. By reading, that drops a long blob of which a gateway has restored only
the unread end, so the list names the first row.

**Tests.** In `LongTransferTest`, the former expected failures `DownloadOfAnOverwrittenObjectSpansFiveFastDrains` and `DownloadOfASmallOverwrittenBlobSpansAStopOfAllOwners`;
`DownloadOfARenewedBlobSpansTwoFastMovesOfFiveSlots`, `MoveCopiesRestoredRowsThatDoNotBeginTheirBlob` and `MoveDoesNotProlongAnUnreadBlobBeyondOneFurtherRetention`.
The wait has `MoveDoesNotCopyALargeDeletedBlobWithoutADownload` and `FirstSwitchMakesADownloadRenewItsLargeBlobForTheLaterMoves`.

**Cost.** After recent overwrites, a switching slot is unavailable for 1 s longer. A blob that is first renewed after the throttled copy is copied without
the throttle. A stop enters up to 262,144 blobs into the index instead of 32,768.

A gateway that is frozen from the overwrite through five switches is covered by [the fix of G102](bug-G102-gateway-stall-ends-download.md).

**Still open.** Only the gateway's restoration protects the download if a destination is nearly full (a piece of 62 MiB on nodes of 70 MiB failed in one run).
The expected failure is `DownloadOfARenewedBlobSpansFiveDrainsToNodesThatItNearlyFills`. Its control passes with larger destinations.

**Not built.** A former holder could serve its retained blobs after the release. The store would have to keep them through the removal of their shard and relocate them without
one, and the gateway would have to ask nodes that the map no longer names. [The fix for tiny pieces](bug-H1-full-cluster.md#retained-pieces-of-tiny-objects) adds a third case, found by reading.
