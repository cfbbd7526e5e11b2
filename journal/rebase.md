# The rebase

**Problem.** The commit of a failed PUT or DELETE can be on one or two owners that are cut off. A conditional write must succeed on the other 10, and its tag directly follows its base, so that commit replaced it when it spread
([L101](bug-L101-failed-write-replaces-a-later-one.md)). The [tickets](tickets.md) had left this open, because the model of the proposed fix lacked checkpoints and versioning.

**Decision.** The ordered write first gets a copy of its base chosen above the stalled ticket, and readers of a version that this copy may supersede settle that by Paxos. `docs/protocol/rebase.md` has the rules.

## Options

Only the last was built. The others are reasoning, or results of the first model.

| Option | Why not |
|---|---|
| The write itself takes the higher tag | Every command needs a second way to derive its tag. A reader that finishes it needs its pieces, of which 8 owners may have only 6; a copy of the base has those of the base |
| A higher tag without disputes | The failed write can be read in between. The model fails without any one of the four kinds of dispute |
| Owners refuse the failed write durably | A partial refusal blocks the write-back of a read with 8 owners, and pulls would never converge |
| The promise carries the bound | A concurrent ballot that has not read it replaces it |
| The stage of the copy carries the bound, as first proposed | The index would have to list the stages of a key with their tags |
| **A third register, which owners look up only if the key has a stage** | The store, pulls and checkpoints treat it like the other two |

## What checkpoints and memory changed

| Find | Rule |
|---|---|
| A checkpoint collects a failed DELETE together with the base, a read finds nothing, and the pending copy brings the object back | An absent key is disputed too |
| The copy's tag is below the horizon, so it counts as superseded, although its commit can follow the checkpoint's pull | Its tag has at least its begin epoch |
| After a restart no owner knows the stalled ticket | A stage that the queue lacks is bounded by the epoch of the start, or by the evicted tickets |
| With the stage first, the owners of the two rounds and of the ballot's read can miss a reader's 8 | The register comes first, and the replies to the stage replace the read |
| The renewal of the null version's rebase passes the head | The head is rebased first |

## The models

[`write_order.cpp`](models/write_order.cpp) is a seeded search, not a proof. It extends the model of the study by tickets in memory, raises by a query, evictions, deletions, guards, checkpoints and renewals.
It found no violation in 700,000 seeds with 6 owners (126,000 rebases), and each of 16 variants without one rule fails within 80,000. No seed needed the bound of stored commits, which is only argued.
The tickets in memory needed no change besides the third row above.

[`rebase_versions.py`](models/rebase_versions.py) is exhaustive, but takes each key as an atomic register. It fails without each of its three rules, and for an enabled bucket without the exact ticket.

## Wrong guesses

- The first model passed without the rules for absent keys and epochs, in 1.2 million seeds each. It needed a first PUT that succeeds, few readers, and a commit between a checkpoint's pull and its end.
- A simulation passed where it should have failed, because an idle group had not spread the failed commit. The tests now run an audit, which makes every owner pull.
- The write remembered which bound it had handled by equality. The bound depends on which 10 owners answer, so one random seed of 400 ran ballots for 3.4 s. It now keeps the maximum.
- The version key was chosen by the present state of the bucket. A model-run tester changed that state after the failed write, which then took effect in the other key for 47 of 77 keys. Neither model has such a change.
- The model of the versions checks only the state after an acknowledgement. The same tester killed the gateway between the rebases of the head and of the null version, and reads of the two then disagreed for 23 of 60 keys. A read of an unsaved null version now takes one more round.

## Cost

By counting. A PUT has no further round or sync, and one more byte in each reply. A read of an unsaved version or absent key makes a second lookup of the same row; it and a commit look up the register if the key has a stage.
A rebase takes 6 durable rounds, and as many for each version key. It follows a stalled write, or once per key a restart that has left any stage of it. A rebased write that is still running gets 503.
A rebase can make `If-Modified-Since` with the object's own date return 200 instead of 304.

A forgotten ticket gave no version id, which [durable tickets](durable-tickets.md) have changed. A model-run tester also found that a full disk refused the copy's stage, and so a conditional DELETE: 12 of 12.
It now uses the reserve for deletions.

## Tests without each rule

We disabled 16 rules one at a time, and ran `UnreachableCommitTest` and `DelayedWriteTest`.

| Outcome | Rules |
|---|---|
| A test fails | The rebase, its register and the check of its stage; disputes in reads and in listings; the refusal of an overwritten write; the bound of forgotten tickets; the rebase of version keys, also after a change of state; the read of the null version |
| None failed, and now `PutBelowARebaseIsNotAcknowledged` does | The dispute of a commit |
| None fails; only the models check them | The dispute of an absent key, the begin epoch in the copy's tag, and the head before the null version |
| None fails, and no model was seen to | The bound of stored commits, and the history id after a rebase |
