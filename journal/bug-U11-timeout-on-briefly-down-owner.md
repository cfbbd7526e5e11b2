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

## Second fix

After a later change of the schedules, 1 of 24 seeds failed again. Its two stalls were 160 ms apart, so the owners were down and had completed
no write for 15 s. A first attempt excused that case in the test; a model-made review rejected it as less strict. An owner that was up at any time
of a round now gets the 60 s, while it answers on its connection. One that was down throughout keeps the 15 s.
The test is `WriteTest.WaitsUpToAMinuteForOwnersThatAreMarkedDownDuringTheWrite`. The cost: the writes that are running when three disks of
their group hang fail later. An independent model-run test measured 76 s instead of 31 to 47 s, and most large PUTs to healthy groups got
`SlowDown` meanwhile.
