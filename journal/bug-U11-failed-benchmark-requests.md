# U11: three requests of the benchmarks failed for unconfirmed reasons (open)

**Found by** the hard-disk benchmark, with two requests, and a video cycle, with one. Neither recorded the message, and neither was run again.

**The likely cause of the first.** That run had a read p99 of 12 to 15 s, and a gateway waits 10 s for a node. The simulator shows what follows: a
client's read that waits that long in a disk's queue fails, and the node still executes it.
`SlowDiskTest.NodeDropsTheQueuedReadsOfClientsThatHaveTimedOut` is an expected failure.

**What was done.** [Background reads](bug-H3-hard-disk-copy.md) no longer fill that queue, and [the gateway's limit](bug-G4-saturated-link.md) can now fall low enough
to keep a lasting overload below the timeout. A burst of over 10 s of disk time still exceeds it.

**Not built.** The queue of the background reads would make a hit of the page cache wait behind cold reads. A fix needs a deadline in the queue of the disk's reader threads.

[flow-control.md](flow-control.md#the-503-of-the-video-cycle) has four possible causes of the video cycle's failure, all fixed.
