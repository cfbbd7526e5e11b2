# L42: a bucket's command in transit undoes a later change (open)

**Found by** an independent model-run test: a PutBucketCors and a DeleteBucket that had waited in a paused gateway undid a later PutBucketCors and CreateBucket.

**Cause.** The monitors apply commands in the order in which they get them, and a command does not state when its request arrived.

**What is fixed.** The gateway refuses a request that is over 2 s old once it has the leader's map, and repeats no creation or change of a setting after a pause.
DeleteBucket is checked before its listings, which can be long. By then it has the bucket's id, so it cannot delete a later bucket of that name.
We rejected a comparison of the bucket's revisions: a later write that changes nothing leaves no trace, and would still be undone.

**What remains.** A command that is delayed after that check, or that the gateway resends within its 5 s after a lost connection, still takes effect. Requests within 2 s of each other are unordered.

**Not tried.** A deadline in the command, by the leader's clock. That changes the protocol.

**Tests.** `DelayedBucketWriteTest`. Its case `CommandInTransitDoesNotUndoALaterWrite` is the expected failure.
