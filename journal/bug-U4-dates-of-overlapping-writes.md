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

## Open

- The tag of a conditional write or revision directly follows its base, so a PUT that was staged earlier and commits later replaces it, with the
  earlier date. Dating it before that PUT would let one abandoned PUT backdate every later change. `DelayedWriteIsModifiedSinceTheRevisionThatItReplaces` is the expected failure.
- A proposal is forgotten if its owners restart, a write stops after its third stage, and nothing remembers the date of a key whose tombstone is collected.

That `If-Unmodified-Since` passes for an equal date is what HTTP defines. Failing it would make a client's own `Last-Modified` fail for good.
