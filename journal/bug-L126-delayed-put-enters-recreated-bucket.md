# L126: a PUT in a paused gateway appeared in a bucket that had been created again

**Found by** a model-run tester, in 6 of 6 runs with a pause of 0.65 s. The key was deleted, and the bucket deleted and created, after the PUT had arrived.

**Cause.** The gateway resolves the name after the pause, and the owners order only the writes of one bucket id.

**Fix.** Each gateway thread notes when it learned of the last deletion of any bucket, and gives that time to each bucket that is new in its map. A write that arrived over 250 ms before its bucket's time gets 503.

| Option | Why not |
|---|---|
| Compare the bucket's creation date with the arrival | It is from the leader's clock |
| Ask the leader for the age of the creation | A new request, and a leader on the path of every slow write |
| Refuse a delayed write whenever its bucket is new to the gateway | It would hit the first writes of any new bucket on a slow machine |

**Test.** `BucketDeletionTest.DelayedWriteDoesNotEnterARecreatedBucket`.

**Cost.** One map entry per bucket and thread, and a pass over the buckets per epoch. The map does not name deleted buckets, so a delayed write to a new bucket also gets 503 if its gateway learns only then of another bucket's deletion.
