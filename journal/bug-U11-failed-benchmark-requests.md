# U11: a burst of cold reads timed out, and the nodes still executed it

**Found by** the hard-disk benchmark, with two requests, and a video cycle, with one. Neither recorded the message, and neither was run again.
[flow-control.md](flow-control.md#the-503-of-the-video-cycle) has four possible causes of the video cycle's failure, all fixed.

**How it showed.** The benchmark had a read p99 of 12 to 15 s, and a gateway waits 10 s for a node. We sent 4,000 GETs of cold objects at once to 12 nodes on the hard-disk
model. 2,704 got `ServiceUnavailable`, and so did a single GET after the last response, because the disks were still reading for the others.

**Cause.** A read had no deadline in the queue of the disk's reader threads, nor in that of the index. [Background reads](bug-H3-hard-disk-copy.md) and
[the gateway's limit](bug-G4-saturated-link.md) had been fixed before, but that limit reacts only after 4 s. The gateway also turned an owner's
`kOverloaded` for blocks into "cannot decode".

**Fix.** A client's read has a deadline of 9 s from its arrival. A reader thread drops it after that, and so does a lookup that waits for the index. The owner returns
`kOverloaded`, which the client gets as `SlowDown`. Of the same 4,000 GETs, 1,241 were then served and the others got `SlowDown`. The next GET took 0.15 s.

| Option | Outcome |
|---|---|
| The queue of the background reads | Rejected by reading: a hit of the page cache would wait behind cold reads |
| Only a deadline on each read of the index | Built first. A lookup needs several reads in a row, and each joined the end of the queue, so a burst would advance all lookups and finish none. Now 12 lookups run at a time |
| Cancel the handler at the deadline | Rejected by reading: the reader thread would still execute the read, and a hung disk would lose the pending read that reveals it |

**Tests.** `ReadBurstTest` replaces the expected failure, and adds the error code, the served share and a cold index. `DiskFaultTest.ReaderThreadDropsAnExpiredRead` covers the real threads.

**Cost.** A read that would have started in the tenth second is now refused. Each read takes three more readings of the clock; not measured. The deadline starts when the node reads
the request, so it omits the time in the socket of a paused node.
