# G18: drains end the download of a large, overwritten object (open)

**Found by** an independent model-run test of maintenance.

**Symptom.** A key was overwritten during a GET at 5 MiB/s, and 6 of its owners were drained. With 2,000 MiB the connection closed in 3 of 3 runs, with 500 MiB
in 1 of 1, and with 200 MiB in 0 of 2. The group was otherwise empty. Without the overwrite, the download finished.

**Cause, by reading.** As in [G16](bug-G16-roll-ends-a-download.md), but for moves. A move copies no retained blob, and its release drops the source's at once. The gateway begins to restore
the rows only at the switch, and needs longer than the releases.

**Fix.** None; we found this too late to try one. A move could copy the renewed blobs, or the previous holder could stay until they expire.

**Test.** `LongTransferTest.DownloadOfAnOverwrittenObjectSpansFiveFastDrains` is the expected failure.

The same test found a second case. A clean stop of all nodes, 1.5 s after a deletion, ended a download before its last part of 1 MiB, in 3 of 3 runs. A stop keeps
a blob of under 8 rows only after its renewal. A roll passed. `DownloadOfASmallOverwrittenBlobSpansAStopOfAllOwners` is that expected failure.
