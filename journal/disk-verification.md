# Verifying the disk

## Problem

The scrub and a move's verification read through the page cache. A move reads what it has just written, so it always
verified memory. The scrub followed the index, which costs a hard disk a seek per small piece. A start with a damaged
segment scanned the whole index once per segment before the node registered.

The simulated disk had no difference between the cache and the medium, so no test could tell which one was read.
`flip_bit_under_cache` adds it, and the hard-disk model counts seeks.

## Decisions

**Verification reads with `O_DIRECT`.** `POSIX_FADV_DONTNEED` keeps dirty and mapped pages, and the node maps its
segments for `sendfile`, so it is only the fallback. These reads have their own threads.

**A move verifies 512 records per call.** The store sorts their extents and joins neighbours into reads of up to 2 MiB.
An uncached read per piece would have cost 8 ms each. In the model, 1,000 pieces of 4 KB take under 20 seeks.

**The scrub reads the segments**, which reverses [an earlier decision](disk-faults.md). The objections had answers:
it needs no lookup unless a block is damaged, a missing file fails the scan, and compaction bounds the garbage that it
reads. A first version skipped the index, and a cluster test showed that a corrupt index page then stayed unnoticed, so a
pass ends with a sequential read of the index.
A pass ignores the segments that were created after its start, or a log that grows faster than the scrub would keep it
from ever returning to the old ones. The smallest step rose from 64 to 256 KiB: the old scrub read at least four rows,
and with one row per step, a node that restarted every 7 s did not finish its pass.

**One background scan finds the blocks of all damaged segments.** Meanwhile the node serves, but must not vouch for a
lost block. Discarding every block of a damaged segment at its first use would be simple, but drops intact blocks of a
truncated file. So they are only reported as absent, and a shard's repair waits until the scan has passed its group.

**A test kills a daemon for any call outside the packaged filter.** With systemd's `EPERM`, the missing `mincore` only
looked like a cold cache.
