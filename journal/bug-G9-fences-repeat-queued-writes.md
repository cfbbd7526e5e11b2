# G9: fences failed ordinary PUTs on saturated disks

**Found by** an independent model-run test of the core.

**Symptom.** While a client deleted empty buckets, 78 of 115 PUTs into another bucket got the fence's error. The nodes used 188 MiB for 31 MiB of pieces.

**Cause.** A fence ended a round, but its requests stayed in the owners' queues, and the next attempt queued the same blocks again. Each fence
lengthened the queues, until no attempt ended between two fences.

**Fix.** Owners do not fence streamed blocks, so a batch keeps its pending calls. A repeated stage or commit waits for that owner's earlier reply, and
is then confirmed without a sync. Attempts that waited so do not exhaust the limit of fenced attempts. Repeating a stage without its blocks was
rejected: an owner that had refused the first one would store an incomplete write and start a repair.

**Test.** `FencesNeitherFailNorRepeatWritesOnSaturatedDisks`.

**Regression.** An independent model-run load test found that, with 3 paused owners, writes got no response while the fences lasted. A wait counted as
progress even if the owner never answered, and batches had no limit. Now a write passes the limit only while 10 counted owners are up, responsive and not known
to be unsynced. Tests: `WriteFailsWithThreePausedOwners`, `WriteFailsWithThreeStalledDisks` and `WriteFailsWithUnsyncedOwners`.

**Cost.** One allocation per write and one per request, not measured. The small register records of a conditional write are still repeated at each
fence, for at most the timeout of a write request.
