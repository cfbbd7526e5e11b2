# H111: conditional writes and tag changes slow the PUTs of their key

**Partly fixed. Found by** a model-run tester of the [tickets](tickets.md), which caused it. A PUT now waits for the earlier ordered writes of its key, which ends their refusals (M37, G23, G101).

| PUTs in 4 s by 20 clients of one key, with syncs of 5 ms | 0.4.0 | Tickets | Before these fixes, two runs | After them, two runs |
|---|---|---|---|---|
| Beside 4 that change tags | 4,817 | 145 | 638, 503 | 971, 1,049 |
| The same with versioning | 4,221 | 61 | 172, 110 | 559, 886 |
| Beside 4 conditional writers | 5,418, and 15 of their 86 writes got 503 | 190 | 907, 714 | 507, 1,813 |

The machine had a load of about three times its cores, so only the second row shows a clear gain.

**Causes and fixes.**

- A tag change that had moved on to a later version kept polling in the queue of its first one, and stayed there for 1 s after its commit. The next change of that version waited for it, and every PUT for that change. Only the queue of the name now orders two such changes.
- A write slept in proportion to the number of its predecessors, although the unconditional ones run concurrently. They now count as one, and the sleeps are shorter. By itself, this showed no gain in one run.

**Test.** `KeyHistoryTableTest.FinishedChangeOfALaterVersionBlocksNoChangeOfItsFirstBase`.

**What remains** is the order itself. The queue serves each client once per cycle, so 5 PUTs follow each ordered write, which takes 3 or 4 syncs. So the PUTs ran at about 5 times the rate of the ordered writes in every run.
The [rebase](rebase.md) does not make the wait needless: a PUT that passes an ordered write replaces its base, and that write must then be refused or undo a later one.
Delaying the ordered writes would give the PUTs more, at their expense, and was not tried. Over 256 waiting writes of one key still get 503.
`ContendedKeyTest.FewRevisionsDoNotSlowThePutsSeveralfold` is the expected failure.

## 3,000 writers of a key

Each waiting write polled 12 owners every 2 to 8 ms, which delayed the write for which they all waited. The interval now grows with the square of the number of earlier writes, to 250 ms. A full queue also evicts
a write of the kind that fills it, so that PUTs do not displace a tag change (`KeyHistoryTableTest.FloodOfPutsEvictsNoOrderedWrite`).

| 3,000 clients PUT for 6 s, and 4 change tags. One run on 4 CPUs of a machine with a load of 120 | Before | After |
|---|---|---|
| Slowest PUT | 7.0 s | 2.9 s |
| PUTs that succeed | 12,484 in 12.6 s | 12,061 in 6.9 s |
| With versioning: PUTs that succeed | 425 | 676 |
| With versioning: PUTs that time out after 20 s | 1,784 | 246 |

The two changes were measured only together. In the simulator, where messages cost no CPU, 600 writers sent a quarter of the polls and finished half as many PUTs, or a quarter with versioning. 24 writers were not affected.

**The collapse remains with versioning,** and at most 4 tag changes succeeded in any run. By reading, an evicted PUT waits for nobody, and its ticket makes the next ordered write rebase each stored one.
A longer queue needs an index instead of its linear scans, and owners that hold a poll until its turn. Neither was tried.
