# L31: an abort or a rejection trusted a preempted ballot

**Found by** a model-made search for the mistake of [L26](bug-L26-paused-completion-closes-an-upload.md). It was reproduced only with fake nodes.

**Symptom.** By reading, an earlier completion could still take effect after a successful abort, or after a rejection that says that the upload is open.

**Cause.** `finish_pending_write` ended once the acceptance had reached the first promise that it had read. A higher ballot may have preempted that one, and adopted a proposal that it missed.

**Fix.** It ends only after it has seen a chosen acceptance: one with no higher promise, that of its own ballot, or one whose new write is committed.

**Test.** `AbortTest.EndsTheBallotThatHasPreemptedTheAwaitedOne`.

**Cost.** While 24 clients change the key's metadata, the median abort takes 0.13 s instead of 0.09 s, and the slowest 0.49 s instead of 0.30 s. The median ListParts, with the fix of L26, takes 0.11 s instead of 0.09 s
(two alternating runs of 25 s each, 12 nodes on one busy machine).

**A lead that is no bug, by reading.** An abort can commit a pending write without a monitor majority. That write passed its majority probe before its proposal, as one that a read writes back did.
