# Fences kept a throttled move from finishing during uploads

**Found by** an independent model-run test of [the fix of G1](bug-G1-upload-across-drains.md), which had caused it. No release has the bug.

**Symptom.** With 4 running uploads and a DeleteBucket every 4 s, a drain at 1 MiB/s was unfinished after 120 s. Release 0.2 took 2.1 s.

**Cause.** Any fence during the throttled copy of unlinked blobs failed the pass, and each retry found new rows.

**Fix.** After a fence, the throttled copy ends with its present page of blobs. The remainder copies the rest before the release, as before.

**Test.** `FencedMoveTest.ThrottledDrainFinishesDuringAnUpload`, which failed before. The original drain now takes 10.8 s, against 10.6 s without fences (one run each).

**Cost.** After a fence, more bytes can be left to the remainder, which is charged to the throttle but does not wait for it.
