# L12: e2fsck destroyed synced files on ext4 without a journal

## How it showed

An independent model-run test of the store cut the power of nodes while they deleted segments. After `e2fsck`, 3 of 180 nodes lacked synced blocks, and 11 had a
corrupt index. With a journal, none did.

## Cause

The inode of a deleted file was not yet written, and still claimed blocks that a new, synced file had reused.

## Fix

A deployed node or monitor refuses this file system on every kernel, and names the `tune2fs` command. A process on loopback only warns.

Truncating and syncing each file before its removal was rejected by reading: another thread can reuse the blocks between the two calls, and RocksDB
deletes its own files.

## Tests

`test_deployed_node_refuses_ext4_only_without_a_journal`. It replaces the test that faked an old kernel, and the unit test of the accepted kernel releases.

## Cost

A deployment on this file system must add a journal before it upgrades. The runbook's `mkfs` always created one.
