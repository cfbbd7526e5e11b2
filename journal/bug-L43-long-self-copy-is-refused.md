# L43: a long copy to the same key gets 503 after a concurrent tag change

**Found by** an independent model-run test, which added a SHA-256 checksum to an object of 900 MiB and changed its tags meanwhile. Release 0.3.0 kept both changes.

**Cause.** The first step of a revision is measured from the request's arrival, so the time for the checksum counts as a stall. A stalled revision
[gives way to any later write](abandoned-writes.md), although this one keeps the tags. Nothing is lost, and a repetition succeeds.

**Fix.** The owners remember the latest arrival of a key both with and without its tag revisions. A metadata revision that leaves the tags as they are asks for the second.
Excluding the time in which the copy makes progress would have let it undo a later metadata change.

**Test.** `DelayedWriteTest.LongSelfCopySucceedsDespiteAConcurrentTagChange`.
