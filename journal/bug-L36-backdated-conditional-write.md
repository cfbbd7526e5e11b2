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

**Still open.** Within the 2 s, a write is dated up to 3 s early. `ImmediateRevisionHasThePresentDate` is expected to fail. Before `cluster upgrade`, the limit remains 30 s, because owners correct no date.

An independent model-run test of the fix saw 47 s after nodes were frozen for 45 s, because an owner counts the 2 s from when it reads the stage. By reading, the gateway could ignore
a pending time that is over 3 s before its own. We have not built that.
