# L42: a bucket's command in transit undoes a later change

**Found by** an independent model-run test: a PutBucketCors and a DeleteBucket that had waited in a paused gateway undid a later PutBucketCors and CreateBucket.

**Cause.** The monitors apply commands in the order in which they get them, and a command does not state when its request arrived.

**What is fixed.** The gateway refuses a request that is over 2 s old once it has the leader's map, and repeats no creation or change of a setting after a pause.
DeleteBucket is checked before its listings, which can be long. By then it has the bucket's id, so it cannot delete a later bucket of that name.
We rejected a comparison of the bucket's revisions: a later write that changes nothing leaves no trace, and would still be undone.

A command that was delayed after that check still took effect. So the gateway now reads the leader's clock, and states the arrival by that clock. The leader refuses a change that
arrived 250 ms before the last one of its bucket. That costs one more round trip per change.

| Option | Why not |
|---|---|
| A deadline by the leader's clock | It leaves requests within the deadline unordered, and no deadline suits the listings of a DeleteBucket |
| The request's age in the command | A delay in transit makes the request look new, which is the bug |
| The arrivals in the replicated state | Each leader has its own clock. A new leader instead refuses what arrived over 2 s before its election |

**Tests.** `DelayedBucketWriteTest` for the gateway's check, and `DelayedBucketChangeTest` in the simulator for the leader's.
