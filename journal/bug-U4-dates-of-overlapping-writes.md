# U4: an overlapping write could give a false 304

**Found by** a model-made review of the documents, and reproduced in the simulator.

**Symptom.** Of two overlapping PUTs, the one that won was not modified since the other's date.

**Cause.** A stage returned only committed tags, so neither write knew of the other.

| Option | Outcome, by reading |
|---|---|
| Correct the date after the commit | A version would change its date, and a crash leaves the wrong one |
| The index keeps the time of staged writes | Two stored formats change for a value that matters for seconds |
| Owners keep the proposed epoch and time in memory, and return the maximum | With three writers, one adopts the third's epoch unseen, while the other has the later time |
| The same, and a writer whose proposal was raised stages again | Chosen |

**Test.** `OverlappingWriteIsModifiedSinceTheVersionThatItReplaces`.

**Cost.** Two appended fields, which older peers ignore, and a table of at most 16,384 keys per node. A raised proposal costs a round without a sync.

## Conditional writes and revisions

Their tag directly follows their base, so a PUT that was staged earlier and commits later replaces them, with the earlier date.

| Option | Outcome, by reading |
|---|---|
| The conditional write takes a tag above the PUT's | Not linearizable: its condition was checked against the base |
| It waits for the PUT | The PUT's gateway may be dead |
| It is dated before every staged PUT | One abandoned PUT backdates its key's changes until a checkpoint, which hides them from tools that compare dates |
| The same, for 30 s after the PUT's last stage | Chosen |

If the PUT stages second, it sees the other's proposal, so a conditional write is also not dated after that.

**Test.** `DelayedWriteIsModifiedSinceTheRevisionThatItReplaces`.

**Cost.** One appended field. A change that follows an abandoned PUT can be dated about 30 s early. That became [L36](bug-L36-backdated-conditional-write.md).

## A commit that surfaces later

A PUT whose commit lay on one stopped owner, or in a paused gateway, for over 30 s still replaced a change with a later date. We had assumed that dates must be
immutable, and then every limit trades this against backdating.

| Option | Outcome, by reading |
|---|---|
| Backdate until a checkpoint, or while an owner is down | A client that compares with its own clock gets a false 304 after each abandoned PUT |
| The change first voids the PUT on 10 owners | One write id would have two versions |
| Answer 304 only for the exact date | Breaks S3's behavior for later dates |
| A conditional GET also reads the acceptance | A round for each 304, and a checkpoint collects the evidence |
| The owner that sees both versions stores a copy of the higher one with a later date | Chosen |

The copy links the same blobs, and sorts before every revision of the PUT, so it undoes none. It is stored before the PUT, and a read whose write-back
reveals one starts again. The rule also covers a proposal that restarted owners have forgotten, and a write that stops after its third stage.

The first version compared only with the stored highest version. A sweep with slow disks showed a false 304 in 5 steps, where both commits waited for the
same disk write. So an owner remembers the last revision whose commit has begun, and checks again after it has stored a revision. The sweep also showed that a copy to
the same key whose base was already superseded returned the present time, which could be after the successor's date. It now returns the base's date.

An independent model-run test of this fix, with a paused gateway and a clock that was 20 s ahead, found two ways in which the next PUT lost the corrected date. A tag change
replaced the part of the tag that shows it, and a delayed DELETE got no correction. So an owner now reads the date of every revised version that a write
replaces, and corrects tombstones too.

**Tests.** `ResurfacedWriteDateTest`, whose first test was the expected failure, and `CorrectedDateTest`.

**Cost.** One more lookup of the key's cached index entry per commit and pulled version, and a second table of at most 16,384 keys per node. It needs feature version 3,
because the overlapping writes of older gateways would cause many copies. A version's date can advance once after it was read, if the version that it replaces is committed later.

## Limits

Nothing remembers the date of a key whose tombstone is collected.

That `If-Unmodified-Since` passes for an equal date is what HTTP defines. Failing it would make a client's own `Last-Modified` fail for good.

[The date rule](date-rule.md) has replaced this fix. The tests remain.
