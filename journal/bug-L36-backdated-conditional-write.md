# L36: a conditional write was dated up to 31 s early after a failed PUT

**Found by** independent model-run tests of request histories and of the clients: 21 of 40 keys after a client had disconnected. No release had it.

**Symptom.** 17 s after an abandoned PUT, a PUT with `If-Match` got a date before that one's. `If-Modified-Since` with the time of a download in between gave 304, and `aws s3 sync` kept the old bytes.

**Cause.** The fix of [U4](bug-U4-dates-of-overlapping-writes.md) dates such a write before every PUT that was staged in the last 30 s. We kept that limit when owners began to correct the date of a late PUT.
Our checks compared only the dates of versions with each other, never with the clock.

The counts are from simulated random writes of 4 gateways to one key, with slow disks and skewed clocks. No run had a false 304 between two versions.

| Option | Outcome |
|---|---|
| No backdating from feature version 3 | Built. A date advanced after it was read in 1 of 162 runs with pauses of up to 1.5 s, and in 0 of 283 without pauses. That is the false 412 of [L34](bug-L34-late-commit-corrects-a-date.md), and by reading every ordinary race would store a correction |
| The gateway withdraws a failed proposal | By reading: it needs a new message, which a dead gateway does not send |
| A limit of 2 s from feature version 3 | Chosen. No date advanced in 161 runs with those pauses, nor in 90 with pauses of up to 6 s |

**Test.** `AbandonedWriteDateTest.LaterRevisionHasThePresentDate`.

**Cost.** A PUT that is delayed for 2 to 30 s beside a conditional write now needs a date correction.

**What remained.** Within the 2 s, a write is dated up to 3 s early, or 4 s in the whole seconds of `Last-Modified`. `ImmediateRevisionHasThePresentDate` was expected to fail. Before `cluster upgrade`, the limit remains 30 s, because owners correct no date.

## After a node stall

**Found by** an independent model-run test of the fix. After 3 nodes were frozen for 45 s, writes were dated 47 s early, and 60 of 60 keys gave a false 304.

**Cause.** The stage of a failed PUT waited in the frozen owner's socket. An owner counts the 2 s from when it reads a stage, and the gateway took the lowest time of any owner.

| Option | Outcome |
|---|---|
| The gateway ignores an old pending time | By reading: an owner reports only its minimum, which can hide a running PUT |
| It always raises the time to 2 s before its own | By reading: with skewed clocks, every ordinary race would need a date correction |
| The same, but not above the highest time that an owner reports, if every responding owner reports one | Chosen, from feature version 3. No message or format changes |

**Test.** `StalledOwnerDateTest.StageThatPausedOwnersReadLateHasBoundedBackdating` showed 31 s without the fix. On real processes, stalls of 20 and 45 s now gave no false 304 in 60 keys each, and dates at most 4.0 s early.

**Cost.** By reading, a PUT whose gateway's clock is over 2 s behind needs a date correction if a conditional write meets its stage on only some owners. That can give the false 412 of L34.

**What remained.** For 2 s after a stall, writes are still dated up to 4 s early. The whole stall counts before `cluster upgrade`, and if every responding owner was frozen, although the key cannot be read during such a stall.
The finder saw no false 304 with 3, 8 or 10 frozen nodes, and 60 of 60 with all 12. `StageThatAllOwnersReadLateHasBoundedBackdating` was expected to fail.

## The fix of the cause

[The date rule](date-rule.md) backdates nothing. The expected failures became `RevisionHasThePresentDate` and
`StageThatAllOwnersReadLateBackdatesNothing`, whose limit fell from 3 s to 0.
