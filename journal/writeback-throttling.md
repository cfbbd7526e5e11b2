# The kernel prolongs a stall of the disk

## Problem

In the bad windows of the main job, a probe's sync took 12 to 26 ms instead of 2, for up to 12 s. [We blamed](poll-coalescing.md#open-the-slow-episodes-of-the-disk) the host
and the number of bytes. But one such window had fewer requests than a quiet one, 35,000/s, and the device completed each in 1.0 to 1.5 ms.

The scratch program of [mapped-journal.md](mapped-journal.md) showed the same. With a commit every 12 ms it made 20,000 commits/s of 0.4 ms. With one every 6 ms it made
only 12,000 to 16,000, of 14 ms, with and without the mapping. At 4 ms, over half of its 240 writers were in `rq_qos_wait`, and as few as 9 requests were in flight.

## Cause

Linux's write-back throttling (`wbt`) is on by default. It counts every write except those of `O_DIRECT`: pages, inodes and also flushes. It admitted 192 here. In the source
of earlier kernels, later requests queue behind the first one that waits, and on a disk with a write cache none is woken until nothing is in flight. So each step of a commit
takes as long as the slowest of 192 woken threads. Two steps take a whole interval, all 240 nodes are always in a commit, and more than 192 always wait.

Any stall of about an interval starts this state, and nothing ended it: the commit interval counted from a batch's start, and ended at 16 ms. A commit had two throttled
requests, the inode and the flush, and has two with the mapping. The shortcut of 0.3.0 had one. A supported file system also has one, and a real machine has far fewer than 192 nodes per disk.

## Options

| Option | Outcome |
|---|---|
| Turn the throttling off | It is a setting of the machine, which a node cannot rely on |
| Fewer bytes, by more syncs of segments | Worse: such a sync has four throttled requests, and slow commits have larger batches |
| Inodes of 16 journals in one block, which a first model had by accident | 27,000 to 34,000 commits/s, because their writes merge. A node cannot choose its inode |
| **A pause after a slow commit (chosen)** | Fewer than 192 nodes wait, and the convoy ends |

The next small batch starts no earlier than the end of the last one plus a factor times its latency above 2 ms, at most 16 ms. The table has three runs of 1.8 s with one injected stall,
**at a load average of 120**. A record's wait is from the start of the previous commit to the end of its own. Times are in ms.

| Poll interval | Factor | Commits/s | Commit p50 | p99 of the wait |
|---|---|---|---|---|
| 12 | 0 | 19,600; 17,800; 13,800 | 0.5; 8.2; 12.8 | 39; 55; 84 |
| 12 | 1 | 19,600; 19,700; 19,800 | 0.5; 0.5; 0.5 | 29; 33; 21 |
| 12 | **2** | 19,600; 19,600; 19,600 | 0.4; 0.5; 0.5 | 31; 31; 31 |
| 6 | 0 | 14,900; 15,700; 16,300 | 13.6; 12.7; 12.8 | 93; 94; 66 |
| 6 | 1 | 32,800; 26,300; 36,200 | 1.6; 1.9; 1.3 | 41; 47; 35 |
| 6 | **2** | 33,500; 37,800; 30,600 | 1.5; 1.2; 1.4 | 44; 22; 42 |

With `O_DIRECT` and an interval of 12 ms, one run gave 65 without the pause and 31 with it.

## Cost

After a slow commit, a write waits up to 16 ms longer on that node. The pause applies only while the node polls periodically or its commit interval is 8 ms or more,
and never to a disk whose best commit takes over 2 ms, or to 256 KiB of queued records. Between periodic polls it also holds back 16 or more records, which every node has after a stall.

If over 192 nodes poll at the same instant, the pause does not help: in the model such commits took 5 to 9 ms with every factor.

## With saturated CPUs

The 240 writers then shared 4 busy CPUs. With the pause, three runs each gave a p99 of the wait of 26 to 39 ms with `O_DIRECT`, and 25 to 37 ms with the mapping at limits of 16, 32 and
256 KiB. A pause of up to 32 ms (30 to 42), and journaling every batch after a slow commit (27 to 69), gained nothing.

## In whole cycles

[mapped-journal.md](mapped-journal.md#the-limit-of-16-kib-built-and-dropped) has the runs. With the mapping and the limit of 32 KiB, the two windows from the rack's return on had 152 to 1,114 ms
without the pause, and 86 to 414 ms with it and a cheaper catch-up.

The guess that the throttling explains all slow episodes was wrong. In those that remain, the device itself is slow: a write takes 2 to 5 ms and a flush 0.7 to 1.4 ms, at only 17,000 to 25,000 requests/s.
Most follow the preload. Their cause on the host is not known.
