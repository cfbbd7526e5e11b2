# G1: overwrites and routine work ended transfers

**Found by** independent model-run tests of the objects and under stress. Overwriting a video closed 80% of its 5,000 downloads, one
restart then took the gateway to 6 times its memory bound, and successive partitions ended a download.

**Cause.** Each reader renewed every unread blob on every holder, and restored pieces by itself. A piece was restored only after a new
boot id, although its retention also expires behind a partition.

**Fix.** The readers of a version on one thread share a `VersionRetainer`. At most 4 restorations run per thread. A failed renewal makes
the retainer restore that slot once its owner responds.

**Tests.** `ReadTest.ReadersOfOneVersionShareItsRenewalAndItsRestoration` and
`LongTransferTest.DownloadOfAnOverwrittenObjectSpansSuccessivePartitions`.

**Cost.** With many overwritten versions in download, their restorations wait for each other.

The upload across concurrent drains has another cause: a move leaves out blobs that no record links.
`LongTransferTest.UploadSpansFiveDrainsWhileItsGatewayIsPaused` covers it.
