# G6: reservations exceeded the bytes in flight

**Found by** an independent model-run stress test. Twelve paused players took three quarters of a thread's download buffers, and a
copy of 1 byte reserved 18 MiB.

**Cause.** A window shrank only between two writes, and a paused client blocks the write. A copy reserved before it knew its size.

**Fix.** A download writes about 256 KiB at a time. If a write is blocked for 1 s while half of the pool is in use, the download drops
its other buffers, and fetches them again later. Doing so in an empty pool would fetch the bytes of every slow client several
times. A copy reserves by the size of its source, and a change of metadata reserves nothing further.

**Tests.** `AdmissionTest.PlayersThatPauseAfterAFastStartReturnTheirBuffers` and `SmallCopyDoesNotWaitForLargeUploads`.

**Cost.** Up to 8 times as many writes for a fast download.
