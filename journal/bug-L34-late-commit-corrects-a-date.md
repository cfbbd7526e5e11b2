# L34: the late commit of a conditional write gave a false 304, and can give a false 412

**Found by** a model-made review of a lead from an independent model-run test, and reproduced in the simulator. A later independent model-run test showed the false 412 on real processes, without clock skew: 104 of 180 keys, with a PUT that was delayed for 2.4 s.

**Symptom.** A PUT pauses for 35 s before its commit. A conditional write is chosen meanwhile, and pauses too. The PUT supersedes it, and a third write takes the PUT as its base.
The second write is then committed, and the PUT is read before the third is. If the third is a conditional write, it was not modified since the date that was read.
If it is a tag change, it set the date back by 55 s. The second gateway's clock was 20 s ahead.

**Cause.** The late commit causes a [date correction](bug-U4-dates-of-overlapping-writes.md) of the PUT. The third write had derived its date from the uncorrected one, and owners correct only unconditional writes.

We had first suspected an ordinary race. Over 700 random runs of 4 gateways on one key, with every kind of write, skewed clocks, pauses, and in some slow disks and restarts, showed no wrong date in any two successive reads.
The lead itself turned out to be [L36](bug-L36-backdated-conditional-write.md), whose fix lowers the necessary delay of the PUT from 30 s to 2 s.

**Fix.** The third write's ballot has read the second one in the acceptance, so it applies the same correction to its base. No message or format changes.

**Tests.** `ConditionalSuccessorIsModifiedSinceTheCorrectedDate` and `TagChangeKeepsTheCorrectedDate`, in `LateConditionalWriteDateTest`.

**Cost.** Such a tag change advances the date even if the second write is never committed. With that write's gateway killed, the same test got a false 412 after the tag change for 38 and 78 of 192 keys,
and for none before this fix and that of L36. We keep both, because the tag change cannot tell a dead gateway from a paused one, whose commit would otherwise let it set the date back.

**Limit.** By reading, the acceptance no longer has the second write if a completion follows it that was itself delayed.

## The date advanced after a read

A client that reads the PUT before the late commit got 412 for `If-Unmodified-Since` with that date afterwards. [The date rule](date-rule.md) removed the corrections, and with them this bug and the fix above. `ObjectKeepsTheDateThatWasRead` was the expected failure. These options had kept the corrections:

| Option | Outcome, by reading |
|---|---|
| An owner that already has the PUT corrects nothing | The superseded write may have been read through other owners, or a copy has returned its date. That gives a false 304, which is worse |
| No correction once the PUT is saved | The same for the copy, and a read can precede the notice |
| A read of a delayed PUT first ends the key's ballots | A read cannot tell that the PUT was delayed, so every read would need a further round |
