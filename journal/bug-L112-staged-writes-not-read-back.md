# L112: a move released its source without reading back some of the copied blocks

**Found by** a model-run tester of the repairs, on the real programs. The rest for a crash and for rebuilds was [known](bug-remainder-not-read-back.md).

**Symptom.** The disk of a drain's destination stored bytes wrongly while clients wrote. The drain succeeded and the source deleted its shards. 9 of 125 acknowledged objects kept a damaged piece.

**Cause.** Three loops read back what their own pass had listed, and each left blocks out:

| Not read back | Why |
|---|---|
| A write that was staged at the pull | The copy reused the audit's scan, which skips staged writes. After the switch the write was complete, so the remainder skipped it too |
| An unfinished upload | It was copied after the read-back |
| A page of the remainder after a crash, a failed read or a change of role | Its retry found the write complete |
| A repair for a waiting client, a piece from a retained holder, and every rebuild | No loop covered them. A node that is out deletes its pieces when it returns |

**Fix.** `CopyVerifier` replaces the three loops. The one function that stores fetched blocks registers them there if the node is a destination, or the slot has a former owner.
They stay pending until a read of them has completed, and a catch-up does not finish before that. The list is in memory. At a start, all blocks of a shard count as pending
if its durable marks show an unfinished fill, so no format changes. A copy counts as wholly pending too, and is read once at its end.

**Rejected by reasoning.** Reading the whole shard before every release keeps each switched slot unavailable for that read, and also each slot that switches back to an intact source.
Reading a copy page by page needs no second mode, but a node with flash would then verify blocks before they reach its hard disk.

**Tests.** The four cases of `CopyVerificationTest` each fail without their part. The tester's script now finds 0 of 125 damaged. Three first versions of these tests passed without the fix:
a gateway reads the blocks of a new owner after a switch, and the first step of the scrub covers a small disk. They now pause the gateway, damage a later block, and read the disk at the release.

**Cost, counted.** A rebuild reads each stored byte once more on its destination, beside 8 reads on the sources and 1 write. A destination that restarts between a switch and the release reads
the whole shard again, and the slot is unavailable meanwhile. After a switch, these reads have the weight of a repair instead of that of maintenance. Blocks that are kept only for downloads are not read back.
