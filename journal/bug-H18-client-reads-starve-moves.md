# H18: no move copied from a hard disk that clients saturated

**Found by** an independent model-run test of the operator's tools, on the hard-disk model.

**Symptom.** One node had twice the slots of its peers, and 64 clients read from it. A disk swap, a drain or an expansion copied nothing from that node for as long as the load lasted.

**Cause.** Gateways hedge around a slow owner but keep asking it, so its queue of reads stayed at their deadline of 9 s. The reads of a move waited in the same queue, and their timeout is 5 s.

**Fix.** Reads without a deadline, which are all but those of clients, have their own queue and threads. [`ReadQueue`](bug-H3-hard-disk-copy.md) already bounds those of moves and repairs.

**Test.** `DiskFaultTest.ReadsWithAndWithoutADeadlineShareNoQueue` failed before. It checks only that the threads differ, because no system call holds the read of a regular file.
In the finder's script, the swap now finishes within 20 s (2 of 2), with a median GET latency of 0.10 to 0.12 s and no failed request. The drain finishes too (1 of 1).

**Cost.** Up to two more threads per directory. On a saturated disk, background work can now have half of the running reads.
