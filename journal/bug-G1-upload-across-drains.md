# G1: an upload failed when six owners were drained

**Found by** an independent model-run test of objects.

**Symptom.** A PUT of 201 MiB got 503 after six concurrent drains, without any fault.

**Cause.** A move copied only the blobs that a record links. The gateway restores the others by decoding, but five sources had deleted their shards first.

**Fix.** From feature version 3, the destination lists the source's unlinked blobs above the write horizon, and copies them: under the throttle before the switch, and
the remainder before the release. An error does not hold the move, since no guarantee covers these blocks and the gateway still restores them.

**Rejected by reading.** Holding the switch or the release while such blobs exist: an abandoned upload would delay a drain for 6 to 12 hours.

**Test.** `LongTransferTest.UploadSpansFiveDrainsWhileItsGatewayIsPaused`, which was an expected failure.

**Cost.** A new method, and two calls per move. The blocks of recently abandoned uploads are moved too.
