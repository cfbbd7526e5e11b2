# G10: a slow download with a large receive buffer was closed

**Found by** an independent model-run test of the clients. A client with a receive buffer of 32 MiB read steadily at 8 KB/s, and the
gateway closed the connection after about 124 s. It was a regression from 0.2.0.

**Cause.** Linux reopens a closed window only when up to 1/16 of the buffer is free, so the gateway saw no progress for minutes. Each write
had 60 s plus its own size at 4 KiB/s. Writes of several MiB had hidden that, until they were cut to 256 KiB to bound the memory.

The end of a download had the same defect. Its last write completes into the gateway's kernel, the gateway closes the socket at once or after the idle
timeout, and Linux resets an orphaned socket whose window stays closed for some minutes. At 4.5 KB/s, both kinds of close ended in a reset.

**Fix.** The deadline accumulates over the writes, up to the time for 8 MiB. A connection with unsent bytes stays open until its client closes
or that deadline passes. It can be replaced at the connection limit meanwhile.

**Rejected.** Larger writes would undo the memory bound. No socket counter shows that a client is reading behind a closed window.

**Tests.** `HttpTest.SlowDownloadOutlastsTheClosedWindowOfALargeReceiveBuffer` and `ConnectionStaysOpenWhileTheEndOfADownloadIsUnsent` fail without
the fix. `StalledDownloadIsClosedAfterTheTimeForTheBytesThatItMayHaveBuffered` checks the bound.

**Cost.** A client that stops after 8 MiB keeps its connection and its blocked write for 36 minutes instead of 2. One system call per closed connection.
