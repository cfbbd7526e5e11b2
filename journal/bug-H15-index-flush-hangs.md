# H15: the index hung after its file system was full

**Found by** a model-run reproduction of [H1](bug-H1-full-cluster.md). Three of 12 nodes did not stop on SIGTERM. Two of them had freed no space for minutes, although over 2 MB were free.

**Cause.** A flush and a compaction both got ENOSPC. `DB::Resume` waits for the compaction, takes its error for that of the recovery, schedules a flush and returns at once.
That flush finds no recovery running and ends, but stays marked as queued. The next `Resume` therefore schedules none, and waits forever. We derived this from the nodes' logs and
RocksDB's source; three runs with a debugger did not hit it.

**Fix.** The index waits for RocksDB's background work before it calls `Resume`.

**Test.** `FullIndexTest.FlushRecoversAfterACompactionHasFailedDuringAnEarlierRecovery`, which hangs without the fix.

**Cost.** None: `Resume` waits for the same work.
