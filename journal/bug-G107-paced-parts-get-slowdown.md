# G107: `aws s3 cp` of a user with a byte rate failed on an idle gateway

**Fixed. Found by** a model-run tester of the fix of S105: 80 MiB at 2 MiB/s, with one gateway thread. With up to 341 MiB of buffers, 0.4.0 fails too. With 384 MiB, the user's smaller share made 3 of 6 runs fail, against 0 of 6.

**Cause.** `wait_for_buffer` gave up after 5 s, although the user's own ten parts made progress and needed 40 s. A client on a slow link had the same fault.

**Fix.** The wait continues while the client's running requests make progress; see [the design](shares-of-the-buffers.md), which has the cost. The tester's upload now succeeds in 40 s, with 128 and with 384 MiB (one run each).

**Tests.** `PacedUploadsWaitForEachOtherWhileTheyMakeProgress`, and `OnlyTheFirstWaitersOfASlowClientWaitLongerAndNotWithoutEnd` for a client without a rate.

**Limit.** A part that would wait for over 45 s still gets `SlowDown`, because its client's timeout is near.
