# U11: an upload failed when its timeout expired on a briefly down owner

## Found by

A model-run simulation of the video cycle.

## Symptom

When all disks stalled together for up to 8 s, an upload occasionally failed although it made progress.

## Cause

A request spanned two stalls, and its timeout expired while its owner was marked down. A down owner got no retry.

## Fix

It gets one if it has completed a write within 15 s, which is how long a new request would wait for it.

## Tests

`WriteTest.RetriesATimeoutOnDownOwnersOnlyAfterRecentProgress`. `VideoCycleTest` runs the whole cycle.

## Cost and rejected options

With the 60 s of an owner that is up, each write to three dead disks would take a minute to fail.

With this fix alone, 2 of 30 seeds of `VideoCycleTest` still failed an upload with a timeout. After the merge of the other
fixes of this release, none of 110 did. We did not isolate which change ended those failures.

After a later change of the schedules, 1 of 24 seeds failed again. Its two stalls were 160 ms apart, so the owners were down and had completed
no write for 15 s, and the gateway gave up as specified above. The test now accepts a failure only if the disks worked for less than 450 ms of the
15 s before it. Its workload and seeds are unchanged.
