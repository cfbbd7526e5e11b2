# Tickets

**Problem.** The [queue of a key](queue-of-a-key.md) ordered writes by arrival times that each owner estimated, and a write could commit above the tag that it had staged. A delayed write went on
unless the owners proved a later one, so each gap in that evidence was a loss ([L101](bug-L101-failed-write-replaces-a-later-one.md), [L103](bug-L103-delayed-request-undoes-a-later-one.md)).
The check came after the wait, so waiting itself caused refusals (M37, G23, [G101](bug-G101-contention-causes-refusals.md)).

**Decision.** A write stages the tag with which it commits, and the queue has the order of these tickets. It is judged once, when it enters: it goes on only if 7 owners rule out a later arrival.
A model-made study proposed these rules, and its seeded model of one key found no violation in 17 million runs. `docs/protocol/write.md` has them.

## Differences from the model

These were first only argued. [`write_order.cpp`](models/write_order.cpp) now has all but the fifth, and [the rebase](rebase.md) has replaced the last.

| The model | Built | Reason |
|---|---|---|
| Tickets are durable | They are in memory | A restarted or new owner fences its group, so each later ticket has a higher epoch than those it has forgotten. An eviction keeps the maximum. No stored format changes, and a raise needs no sync |
| A raise stages again | It is a query | The same |
| Every write that an owner has received counts as an arrival | Not one that has seen the ticket, or commits above it | With slow disks, every raise would otherwise be late |
| The age is taken after all replies | At each reply, and a slow query is repeated | The bound holds per owner |
| A forgotten key refuses | Not if its version is 15 minutes older than the arrival | Otherwise a long copy onto an old object fails on a busy cluster |
| An ordered write on a base above its ticket is refused | It raises its ticket, and is judged again | A gateway of 0.4 waits for nobody |
| A rebase above a stalled write, which reads dispute | Owners refuse the overtaken commit, as before | The model of the rebase lacks checkpoints and versioning. So a commit on an unreachable owner remains a loss |

## What failed

- Revisions that start again without a ticket were refused beside 42 conditional writers (10 times in 5 s), and beside one client that adds and removes versions. They need their position.
- With a queue per version, 40 revisions without a version id were refused in 5 s: in the queue of their new base, they found the later ones that waited for them. Only the name's queue judges two of those.
- A model-run tester measured 145 instead of 4,011 PUTs in 4 s for 20 writers of a key beside 4 that change its tags. The waiting itself is the design, but each poll also slept for a quarter of the whole wait, which is now bounded: 245 to 904 PUTs in three runs on a busy machine.
- With 300 conditional writers, 528 of 554 were refused: a full queue evicted the write whose turn it was. It now evicts a stalled write, or the last one, and refused 114 of 382.

## Cost

By counting, an uncontended PUT has no further round or sync, and each stage and its reply have about 50 more bytes. A write that finds a tag or ticket of the same millisecond or later has one more read round.
A PUT waits for the earlier ordered writes of its key, and 1 s for a stalled one. Each node has about 4 MiB of arrival times instead of 0.5 MiB. `docs/abandoned-writes.md` lists the new refusals.
A write that has stalled for over 1 s used to give way to any certainly later one. It can now replace one that arrived within 250 ms, as a prompt write always could.
