# What the journal of 0.4.0 left open on the order of writes

| Case | State |
|---|---|
| A revision that starts again without end | Fixed: it ends after 32 attempts without an effect. `ContendedKeyTest.RevisionEndsWithoutAnEffectIfEachBaseIsReplaced` |
| Removals restart a refresh without end | By reading, it ends after 32 attempts. No test reaches that bound |
| Removals restart a versioned read without end | By reading, the reads of tags and locks end after 32 attempts. A GET has no bound, but repeats only if the key has changed between two of its reads. A reproduction was not attempted |
| A conditional writer pauses during 128 others | Open: [G112](bug-G112-outcome-after-128-writes.md) |
| G19: a forked worker's identical request gets 503 | Not attempted. Its [file](bug-G19-shared-invocation-ids.md) argues that a held attempt sends the same messages |
| G22: a change of a bucket gets 503 after a gateway's pause | Not attempted |
| L26: a page of uploads gets 507 if 5 owners have no space for a deletion | Not attempted |
| L37: ListParts gets 503 with 8 or 9 owners during an interrupted completion | Not attempted |
| A random simulation in which 16 writes of a key waited for 257 s under continuous faults, and then got 503 | Open: [H119](bug-H119-writes-of-a-key-wait-for-minutes.md) |
| A model-run tester's random histories with killed gateways, in 2 of 8 runs | In the one that we read, an interrupted copy to the same key appeared as a noncurrent version, below a later PUT, after two listings had omitted it. Nothing was lost. By reading, a later ballot had finished its proposal. That led to [L138](bug-L138-failed-ballot-appears-late.md), and further runs to [L139](bug-L139-null-version-without-a-head.md) |
