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
filled that space too, and the node lost power. That is the [documented outcome](../docs/storage-format.md#failures). The simulator now permits this exit only during
a fault that has filled the disk of a node without `reserve`, and starts the node again when that fault ends.
