# The queue of a key

**Problem.** [L39](bug-L39-commit-in-transit.md) and [L40](bug-L40-contended-write-follows-a-later-one.md) have one cause: a write that Paxos orders did not look at the
earlier writes of its key that were still running. It overtook them, and they then either replaced it or had to be refused.

**Decision.** It waits for them. The owners already knew each staged write and its arrival, so the queue needs no new state but an expiry time. A write that is silent for 1 s is
overtaken, and the owners refuse its commit. The stall detector of the proposers, and the second threshold of 1 s, are gone. `docs/protocol/write.md` has the rules.

An uncontended write pays one flag in each stage reply. A failed write sends 12 more messages.

## Options for a commit in transit

All but the last are reasoning, and were not built.

| Option | Why not |
|---|---|
| The later write commits the staged one first | That one may have been refused, or its client may have closed. A stage also lacks the attributes |
| The later write takes a tag above the staged one | If the staged one is read or acknowledged between the check of the condition and the commit, the history is not linearizable |
| A durable withdrawal that beats the commit | The withdrawal can reach 3 owners and the commit 9. Deciding that needs Paxos, also in reads, pulls and listings |
| A deadline in each commit, by the owner's clock | Every slow owner would refuse commits, also of keys that nobody else writes |
| Refuse a commit only after the later version is stored | It leaves the time between the later write's check and its commit |
| **Refuse an overtaken commit** | Built |

**The limit.** An owner that is cut off together with the gateway stores the commit, and the later write cannot learn that. It could wait for all 12 owners whenever it has overtaken a write.
After a gateway's crash during a rack lease, that would refuse the conditional writes of about 100 keys for hours, although 10 owners run. The guarantee that such a write succeeds wins,
and a failed write may take effect later. An ordered commit log would remove the case. `CommitOnAnUnreachableOwnerReplacesALaterConditionalWrite` has the outcome.

## Who waits

Unconditional writes wait for no predecessor. They are the main job, and one that waits for an ordered write while an earlier one waits for it can deadlock. So an ordered write that is over 250 ms old
gets 503 if a later PUT or DELETE has overtaken it and its condition still holds. The simulator's availability check allowed that refusal only after 1 s, and now after 250 ms, as for the other writes.

**A wrong guess.** With the check at 250 ms, 2 of 400 seeds refused a write of a quiet key after all faults had ended. The owners had no history, and a clock jump had dated the key ahead.
Dates now justify a refusal only after a stall of 1 s, since the owners forget no version in less time.
