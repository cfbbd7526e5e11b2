# Conditional writes without a primary

## Problem

`If-None-Match` and `If-Match` got 501, which blocks table formats and lock files. They must be linearizable with unconditional
writes, which must not get slower, and a group has no primary that could order them. [protocol.md](../docs/protocol.md#conditional-writes) has the result.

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

## The model of the first protocol

`models/conditional_writes.cpp` was written before the code; these figures are those of its form in 5931e3a. It has one key on 12 owners with 14 operations per seed, loss, delay, pauses,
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

## The simulation of the first protocol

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

## Guards

The first protocol left a 503 at a checkpoint, a case that needed all 12 owners, and two gaps that we had only argued. Directed tests
reproduced all four. With a commit on a disk that was replaced and then returned, two creations of one key both became visible. With 11 lost
indexes and a reference owner that had missed a creation, an acknowledged object was gone.

The first three had one cause. After a checkpoint, a key without a record could mean that a proposed creation was never committed, or that
it was committed, deleted and collected.

| Option | Outcome |
|---|---|
| Collect a tombstone one checkpoint later | Correct, but every deletion would keep its record twice as long |
| Owners keep the tombstones of a key that has an acceptance | The owners would collect different records, and each collection would read a second key |
| Infer the outcome from the staged record | Reconciliation and the writer itself restore a staged record that a tombstone has removed |
| Commit a tombstone as the base of each creation | Chosen. It costs a creation a fifth durable round, and changes no node |

An expired proposal is now renewed: a copy with a later begin epoch replaces it. The simulator and the audit excuse no failed conditional write any more.

| Variant of the model | First violation |
|---|---|
| All rules | None in 600,000 seeds, with 792,017 conditional successes and 27,921 renewals |
| No guard; no read of the promise; no completion | 2 each |
| An outcome is inferred from a value that is not chosen | 70 |
| A fresh tag | 735 |
| An absent key starts at tag zero | 849 |
| Guards do not sort by their begin epoch | 27,272 |
| A write is completed although the key has no record | 98,352 |
| A guard rises to the horizon before a value is chosen; a due tombstone counts as present; an expired write is completed without a renewal | None in 100,000 seeds each, so these rules are argued |
| A renewal writes no guard | The run did not finish; the rule is argued |

In 600 new seeds of the cluster simulation, 12,079 conditional writes succeeded, 1,835 completed another's write and 46 renewed one, with no violation.

The lost index is a separate case, because one reference owner can have missed the guard too. Keeping the record would revive a deleted key, and
dropping it loses an object. Three owners intersect every write quorum, so the node asks three for such a record, and otherwise waits for
`accept_unverified_indexes`. Making a checkpoint wait for these writes was rejected, since steady creations would starve it.

## Two suspicions, both confirmed

- A gateway thread without a bucket's deletion mark served, 10 times of 10, a failed write that another thread had cached under the mark. Our first test
  passed, because the stale thread's own seal check is fenced. The fault needs a round of the other thread. No version becomes clean under a mark now.
- A repeated completion was exempt from its conditions if the upload id and the ETag matched. While the upload was still open, an append-only
  key could thus link other parts with the same MD5. The exemption now needs the same blobs.

## Clients

The guide to S3 says 412 for an `If-Match` deletion of a key with a delete marker, and ceph/s3-tests expects 204 for an absent key. Two public
measurements of S3 (localstack issue 13894 and ministack issue 1475) both found 404 for either, which Dodeca returns.
The conditional tests ran with Debian's boto3 1.26, whose S3 model we extended by the conditional parameters.

OpenTofu 1.11.5 ran four `apply` commands at once through two gateways, with and without versioning, and no two held the lock together. With
`-lock-timeout`, 3 of 40 failed: after the 412, OpenTofu reads the lock file, and it does not retry if the file is gone. The holder's 1 s of
work coincided with the first retry after 1 s.

## What remains

- Writers of one key back off at random. Queueing those of one gateway would save ballots.
- The guard could share the round of the promise whenever it need not rise above a surviving tombstone.
- A writer that pauses while 64 other conditional writes of its key succeed gets 503 with an unknown outcome.
- delta-rs ran only against the first protocol. `test_archive_protection.py` only imitates the creation of its log entries.

## A starved writer

Seed 11009133 of commit 20e1a92 failed: with a healthy quorum, a conditional write got 503 after 64 ballots and 36 s. It was one of about 30,700 seeds,
and gave no wrong answer. It is not fixed; later commits only change that seed's schedule.
