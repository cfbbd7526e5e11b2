# Disk faults

## Problem

Corruption was found only by a read or an audit. A node whose directory had been replaced went on
acknowledging writes, and RocksDB, which opens files by path, wrote into the replacement. Freeing space
needed an index flush, which a full file system refused.

## Decisions

**The scrub walks the index, not the segments.** A segment scan is sequential, but it reads garbage, needs
a lookup per record, and never notices a missing file or a corrupt index entry. Write ids start with a
timestamp, so the index order is near the log order within a shard. A step of cost c is followed by a wait
of period × c / total cost. The cursor and the last step's wall time are saved after the first step of a
process and then every 10 s; without the time, each restart would either add a step or postpone one.

**A missing disk is detected by the inode of `identity`.** Comparing the directory's inode misses a
directory that is emptied in place. The check is two system calls in each heartbeat, so it adds no
wake-up, and it also precedes each new segment and each discard of a block. RocksDB gets the path
`/proc/self/fd/N/index`. Writes acknowledged in the 500 ms before the check are lost like those on any
failed disk.

**A damaged segment is compacted at the start.** Rebuilding the index would also work, but reads the whole
disk. Compaction already falls back to an index scan and discards what it cannot read.

**A reserve file, not deletion without a flush.** Deleting dead segments before the flush would leave an
index that references them, and gives no room for the tombstones that make segments dead. The file is not
enough by itself: the budget demanded a sixth of the reserve (16 MiB at a 1 GiB quota) for a tombstone, and
a compaction that fails midway consumes the released space. Both now account for the file. RocksDB's
automatic recovery from `ENOSPC` is off, and a flush calls `Resume`, so that the store decides when to retry.

**The reserve is no guarantee, so there is a last resort.** In one run of
`test_cluster_with_full_file_systems_recovers` on a loaded machine, a node stayed at 0 free bytes for 80 s,
until the test failed. Its log was not kept, and 20 further runs did not repeat it. Two unit tests then showed a
way into that state and the lack of a way out. Compaction spent the reserve on segments whose retained blobs
kept them for another 30 s; it now leaves those alone. And without room for a flush, no segment was ever deleted.
Now the dead segments below the last flushed position are: a restart treats them as missing, and replays the
mutations that made them dead.

**Doubtful files are renamed, not deleted.** A segment unknown to the index used to be deleted, because a crash
could undo a deletion. A directory sync after each deletion removes that case, so what remains is never routine.
Temporary files and a corrupt index are still replaced, since they hold nothing of their own.

**Isolation is decided greedily.** "Peers in two racks cannot reach it" is true of every node as soon as
two isolated nodes report. The leader therefore takes the most reported node first and discards its reports.
Ordinary traffic reaches few peers, so one report makes all nodes ping the suspect. They keep doing so while
it is down and for 10 s into a new leader's term, and a new leader marks no node up for 1.25 s; otherwise
each election would mark it up and down again. An idle cluster notices nothing.

**Sources cap rebuild reads at the whole budget.** Shares that add up to 8 times the budget would be exact,
but a source that waits triggers hedges to the others, so the shares would have to follow them. The cap is
tight with 12 nodes (11/8 of the budget) and only a backstop with 240.

**Moves slow to 1/16 during a rebuild instead of stopping**, because a rebuild can wait for the space that
a move frees.

**A queued lease request is renewed every 250 ms.** A closed connection would reveal a killed command, but
not a host that lost power. A request that has waited begins its lease only after a renewal that arrived
when it was already safe. A command that is killed during the barrier can still get its lease.

## What failed

The first version had the node report a failed store only after telling the leader. The store, which
answers nothing once it has failed, then stayed in a running node for up to 1 s, and 4 of 400 simulator seeds
counted its durable pieces as missing. The failure is now reported at once, and the daemon tells the leader
while it stops.

## Checked in the simulator

With 6 MiB per node, from `disk_scenario_test.cc`: a drain moves exactly 6 MiB and reads no other owner; a
replaced disk writes nothing under its lease, then exactly 6 MiB, in 10 to 18 s at 512 KiB/s.

## Open

- The scrub reads through the page cache, and verifies neither log metadata nor unlinked blobs.
- An index rebuild reads the whole disk while the node is down. On a large disk that outlasts
  `down_out_timeout`, so the node's slots start to be rebuilt elsewhere.
- A start opens every live segment to compare its size. This was not measured on a large disk.
- The gateway's buffer bound is divided statically, so one busy thread cannot borrow from the others.
