# U8: two suspected needless rebuilds of slow disks

Model-made reviews of the code noted both. Neither was changed. The simulator reproduces both, and shows the documented behavior.

**An index rebuild of a large disk outlasts `down_out_timeout`.** It reads the whole disk, which takes 35 hours for 12.5 TB at 100 MB/s. The node serves
no piece meanwhile, so its groups have 11. Rebuilding them after the documented timeout is what the cluster promises for any node that is unavailable for that long.
Postponing it would leave the groups degraded for a day and a half, on the word of a disk that has just corrupted a file. The node keeps the slots that
were not rebuilt when it returns. In `SlowDiskTest.LongIndexRebuildLeavesTheGroupDegradedOnlyForTheTimeout`, the rebuild starts no earlier than the timeout, the group has 12 pieces
again while the index rebuild still runs, and the node then rejoins.

**One sync of over 5 s marks a loaded node down.** That is the documented meaning of `DISK_STALLED`, and writers wait for the node during that time. A batch ends at 8 MiB,
so a queue cannot lengthen one sync; `DiskStallTest` covers that. The node is up again after the sync, and nothing is rebuilt before `down_out_timeout`
unless a group has fewer than 10 available pieces. The one case in which a queue did count as a stall is [H7](bug-H7-read-queue-stall.md).
In `SlowDiskTest.LongSyncsFailNoWriteAndMoveNoSlot`, three syncs of 7 s fail no write and move no slot.
