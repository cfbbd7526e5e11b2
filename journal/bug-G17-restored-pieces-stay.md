# G17: a download kept a deleted object's space for hours

**Found by** an independent model-run test of request histories. Its script passed once with the fix.

**Symptom.** Each node that had restarted during the download of a deleted object still counted its piece as live 75 s after the download.

**Cause.** The gateway restored the rows as the blocks of a running upload, which only the write horizon frees.

**Fix.** `PutBlocksRequest::is_superseded` makes the owner store them under epoch 0, like the blobs of [G16](bug-G16-roll-ends-a-download.md). The next
collection returns them to the retention.

**Test.** `LongTransferTest.RestoredPiecesAreFreedAfterTheDownload`. It swaps disks, because after a kill the replay of the overwrite retained the blob again.

**Cost.** One appended field, which older nodes ignore. A second crash or move of the same slot needs a second restoration.
