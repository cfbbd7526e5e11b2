# U4: an overlapping write could give a false 304 (partly fixed)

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

**Cost.** One appended field. A change that follows an abandoned PUT can be dated about 30 s early.

## Open

- A PUT that commits over 30 s after its stage can still replace a change with a later date. A commit on one stopped owner looks like an abandoned PUT, so
  with immutable dates, any limit trades this against backdating. `ResurfacedWriteIsModifiedSinceTheRevisionThatItReplaces` is the expected failure.
- A proposal is forgotten if its owners restart, a write stops after its third stage, and nothing remembers the date of a key whose tombstone is collected.

That `If-Unmodified-Since` passes for an equal date is what HTTP defines. Failing it would make a client's own `Last-Modified` fail for good.
