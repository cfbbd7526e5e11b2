# G4: a burst of bucket requests stalled every monitor

**Found by** an independent model-run test of the monitors.

**Symptom.** 3,000 concurrent CreateBucket requests blocked each monitor's event loop for up to 12 s, with elections and failed PUTs.

**Cause.** Each request was a log entry, each entry copies the map, and all committed entries are applied in one step.

**Fix.** The leader has at most 8 bucket commands in its log. One that has queued for 2 s gets `SlowDown`, except for the later steps of a
deletion. Yielding in the apply loop was rejected: liveness changes would still wait behind thousands of entries.

In one run of the finder's script on a busy machine, the longest stall fell to 0.2 s, with no election and no failed PUT. It
accepted 152 of the 3,000 first attempts.

**Test.** `BucketBurstTest`, which failed before.

**Cost.** At most 8 bucket changes per sync of the log.
