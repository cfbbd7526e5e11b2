# Conditional writes without a primary

## Problem

`If-None-Match` and `If-Match` got 501, which blocks table formats and lock files. They must be linearizable with unconditional
writes, which must not get slower, and a group has no primary that could order them. [The data protocol](../docs/protocol/conditional-writes.md#conditional-writes) has the result.

## Options

| Option | Outcome |
|---|---|
| Owners check the condition at the commit | Two writers can split the owners 6 to 6, and a reader writes either back |
| A lock at the monitors | It puts per-object state into Raft, and a takeover still needs a fence |
| One Paxos instance per base version | An absent key has no stable base: a checkpoint collects the tombstone, and two writers then use different instances |
| One Paxos register per key, kept by the owners | It needs new rules for syncs, moves, old disks and collection |
| One Paxos register per key, made of two ordinary keys | Chosen. A key already is a durable register that keeps its highest tag. No node or stored format changes |

The price is a read of the promise after each acceptance, because an owner cannot refuse a lower ballot. A conditional write has four
durable rounds and three reads, and the S3 layer reads once more before the transfer.

A fresh tag for the winner is wrong: an unconditional write that chose a lower tag can be acknowledged between the check and the commit.
A generation in the high bits of the revision counter left only 20 bits beside the date, so the write id is incremented instead.

## The model

`models/conditional_writes.cpp` was written before the code. It has one key on 12 owners with 14 operations per seed, loss, delay, pauses,
crashes, fences, horizons, checkpoints and lazy collection. It omits pieces, lost disks and moves, which the cluster simulation has.

| Variant | First violation in 600,000 seeds |
|---|---|
| All rules | None, with 823,421 conditional successes and 57,579 void proposals |
| No read of the promise after the acceptance | 2 |
| A pending write is not completed | 51 |
| An outcome is inferred from a value that is not chosen | 122 |
| A writer ignores a checkpoint since its proposal | 136 |
| An absent key starts at tag zero | 280 |
| A fresh tag | 2,861 |
| A doubtful write is void without asking all 12 owners | 3,198 |
| A write from before the horizon is completed | 114,761 |
| A doubtful write is completed | None |
| A tombstone that is due counts as present | None |

The last two rules are argued only. They need a DELETE that began before a horizon to supersede a conditional write that began after it. A clean random
search is evidence, not proof.

## The simulation

A third of the seeds make 40% or 90% of their writes conditional, and the history check knows their conditions. In 499 further such seeds,
29,950 conditional writes succeeded, 33,970 were rejected and 5,360 completed another's write, with no wrong answer. Two of them found
a write that failed after the faults had ended, because an expired proposal awaited its checkpoint; a writer now waits 5 s for that. Without
the read of the promise, or without the completion, the test of concurrent increments fails. That test also starved the gateway with
the slower clock, whose ballot always lost after a backoff, so a lost promise is now repeated at once.

Seeds 378 and 1077 then failed the final check, whose write met a checkpoint in a healthy cluster. That is the documented 503: a
collected tombstone may have superseded the proposal, so a second proposal could take effect twice. The check now repeats such a write
once, and it must then succeed. It and the availability check accept this error only if the key's group did commit a checkpoint.

The first run of 200 seeds found no wrong answer, and four writes that failed despite a healthy quorum. Three tried to complete a write from
before the horizon; the round had replaced the owners' error code, so they did not report the cause. One was fenced after 5.6 s of contention
on a slow network, which the limit of 32 fenced attempts now covers.

## The second protocol

The 503 at a checkpoint, the livelock and three gaps that we had only argued were then shown on real processes. The files of
[L3](bug-L3-repeated-completion.md), [L5](bug-L5-index-rebuild-drops-creation.md), [L14](bug-L14-pending-write-without-pieces.md),
[H4](bug-H4-contended-conditional-writes.md) and [G3](bug-G3-conditional-writes-fail.md) have the fixes. The figures above are those of the first model.
It now also has guards, renewals, pieces, replaced and returning disks, and the completions of one upload.

| Variant | First violation |
|---|---|
| All rules | None in 1,500,000 seeds, with 1,333,628 conditional successes, 63,607 renewals and 20,315 cancellations |
| An upload is closed after the commit | 6 |
| No read of the promise; no completion | 25; 36 |
| No stage check before a commit | 91 |
| An outcome is inferred from a value that is not chosen, by a read or in a ballot | 172; 1,067 |
| No guard | 508 |
| A fresh tag | 951 |
| An absent key starts at tag zero | 12,925 |
| An expired write is completed without a renewal | 15,220 |
| Guards do not sort by their begin epoch | 33,609 |
| A write is completed although the key has no record | 34,922 |
| A ballot continues through a checkpoint | 65,234 |
| A guard rises before a value is chosen; a due tombstone counts; a renewal has no guard; a cancellation has no copy | None in 100,000 seeds each, so these rules are argued |

## What remains

- A writer that pauses while 128 other conditional writes of its key succeed gets 503 with an unknown outcome.
- A proposal without a stored base can need all 12 owners after a checkpoint. That is a creation from feature version 2, or an unconditional
  completion that was interrupted, renewed and interrupted again.

## The structure of the code

One class of 504 lines mixed Paxos with uploads, revisions, dates and checkpoints, and told its four operations apart by optional members.

| Option | Outcome |
|---|---|
| A state machine that takes replies and emits requests, as the Raft core does | Not built. A ballot is a sequence of about ten quorum rounds, which a coroutine states more plainly |
| `KeyPaxos` holds the state and every decision, a coroutine does the rounds, and each operation is a `KeyCommand` | Chosen. The abort and the voiding of a stage were then added as commands, each with one field in the value |

`UnguardedCreationTest` ran at feature version 1, and was the only scenario that reached a doubtful write. `KeyPaxosTest` now checks that classification.
