# U1: two ways to count unwritten bytes as durable

## How it showed

Model-made reviews of the code noted both. Neither was reproduced on a real file system.

## Cause

1. After a failed sync and a kill, a start writes the log's tail and the journal's entries again. If a full copy-on-write file system refused that,
   the start only synced, or compared through the page cache, whose pages were clean and unwritten.
2. On ext4 without a journal, a direct write is flushed through another descriptor, which does not report an error of the buffered fallback.

## Fix

1. The start compares those bytes with an uncached read, and fails with `kNoSpace` if the disk lacks them.
2. `sync_file_range` collects the file's write-back error. Deployed nodes also [refuse](bug-L12-ext4-without-journal.md) that file system now.

## Tests

`DiskFaultTest.RefusedRewriteSucceedsOnlyIfTheDiskHasTheBytes` for the first. The second has no test: it needs a failed page invalidation inside the kernel.

## Cost

In the first case, the node starts only after space is freed or the machine has rebooted.

The same error ends a start that has no room to restore the write journal. Seed 7098 of `KeepsVersions` at 8b5cf077 reached it: a node released `reserve`, a second fault
filled that space too, and the node lost power. The simulator permitted that exit for a while.

## A reserve for the start

On real file systems, a node without a free page did not start even after a kill: RocksDB writes a new MANIFEST.

| Option | Outcome |
|---|---|
| Allocate the segment's next bytes ahead | Rejected by reading: it covers the journal, and not the MANIFEST |
| Delete `log.journal` to make room | Rejected by reading: its entries must be restored first, and it works once |
| A second file, which only a start empties and then fills again | Chosen |

**Tests.** `test_node_starts_repeatedly_after_another_program_has_taken_its_reserve` failed without the fix on tmpfs and on ext4. `RestoresTheWholeRingAfterAnotherProgramHasTakenTheReserve` covers the power loss, and the simulator's exemption is gone.

**Cost.** The journal's size plus 512 KiB per node, at most 4.5 MiB, and four syncs at each allocation. What a start consumes is missing from the file until the file system has room again.
