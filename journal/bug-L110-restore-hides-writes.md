# L110: `bucket restore` hid concurrent writes

**Found by** a model-run tester, without a fault.

**How it showed.** A key that a client wrote during the command got its old content, and a new key a delete marker. The command reported neither, and exited 0.

**Cause.** It compared a key with the listing of its page of 1,000 versions, not with the start of the command.

**Fix.** It takes its start by the [owners' clock](cluster-time.md), and skips a key whose head has a later date or write id. The id shows a tag change and the removal of a version. The date shows an upload that began earlier.
`--to` is checked against that clock too.

**Test.** `BucketRestoreTest.SkipsTheKeysThatChangeBeforeItListsThem`.

**Cost.** One read of the head for each key that differs.

**Failed attempts.** The first version read the head as an object, so it skipped every deleted key; `test_bucket_restore.py` caught that. A margin for the clocks' tolerance would have skipped the keys of a mistake that ended just
before the command, so dates now follow the median without one. A fence at the start would need no clock, but a conditional write keeps the epoch of its base.
