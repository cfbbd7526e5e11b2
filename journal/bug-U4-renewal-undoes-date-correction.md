# U4: a renewed completion could give a false 304

**Found by** a model's reading of the fix of [U4](bug-U4-dates-of-overlapping-writes.md), and reproduced in the simulator. No release had it.

**Symptom.** A gateway paused for 35 s within a completion, and died after its proposal. Another gateway renewed the completion, which then replaced a
revision with a later date and kept its own.

**Cause.** A renewal and a date correction are both copies of one write, and sort by their ids. The renewal's id had the helper's present time, so it
sorted after every correction, and the owners derived none.

**Fix.** The id of an unconditional write's renewal has a time just before that write's date.

**Test.** `RenewedCompletionIsModifiedSinceTheRevisionThatItReplaces`.

**Cost.** None.

[The date rule](date-rule.md) has replaced this fix. The tests remain.
