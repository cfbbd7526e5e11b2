# Serving only at feature versions 3 and 4

## Problem

The manual said that a release supports two feature versions, but nothing had a lower bound: 77 lines compared a version, and three known
issues (L33, L5, the first H1) existed only below version 3. The stored data of every release must still open.

## Who raises an old cluster

| Option | Outcome |
|---|---|
| Refuse to start, and ask for release 0.3 | Rejected: old data would need an old binary |
| An offline conversion command | Rejected: an operator's step on every machine, and each monitor would have to invent the same log entry |
| The leader raises the map at its election | Rejected by reading: before 8 owners have answered, a commit of restored monitors begins a second history (L8) |
| The leader raises it to 4 | Rejected: processes of 0.3.0 may run beside it at version 2 |
| Every commit of a leader begins with a raise to 3 | Chosen. No new entry is applied by old rules, and every peer with a common wire version supports 3 |

My first version raised only when a request arrived. In the simulator, a leader that took over running nodes then stayed at version 2, and its
gateways failed; the scheduler now commits too. And `local up` deadlocked on the fixtures: it read the map before it started the nodes, whose start permits
the raise. It is the only process that accepts an old map.

## Replay

A monitor replays up to 256 entries (2,048 in release 0.1), and must reach the maps that the nodes already have.

| Option | Outcome |
|---|---|
| Keep the 30 comparisons | Rejected: every later change of `map/` must reason about them, and the unit tests ran at version 1 by default, so they tested rules that no cluster used |
| A frozen copy of the handlers and of `map/admission` | Rejected: about 1,300 lines |
| Wrappers that add the old checks and undo the new effects | Chosen: one file of 170 lines |

Before the change, I recorded 2,000 random logs of 300 entries for each of versions 1 to 3 with the code of 4c48f4f. The new code gives the same map after each
of the 1.8 million entries. I then disabled each of 17 rules of the wrappers in turn; each made a log fail, the rarest first at log 582. The fixtures
keep the logs that caught them: seeds 0, 2, 5, 10 and 43 of version 1, seeds 0, 4, 13, 23, 24, 38, 277 and 582 of version 2, and seeds 0 to 7 and 582 of version 3.

Moving the unit tests to the latest version changed four expectations, all of which had described version 1.

## What version 2 leaves behind

A lower bound alone removes none of the three issues, because a cluster carries the state into version 3.

- **L33.** A node may have returned under a lease before the monitors recorded returns. Raising to 3 cannot record that, because 0.3.0 applies the same entry.
  A lease's age is unknown, because an extension replaces its epoch. So in a cluster that once had version 2, the leader treats every lease as one with a return,
  and the raise to 4 records that for the present leases. It costs only a refused repeated request while the holder is down and its group may have lost objects.
- **L5.** See [its entry](bug-L5-index-rebuild-drops-creation.md).
- **H1.** See [its entry](bug-H1-full-cluster.md).

## The disk's format follows the map

A node raises its disk after it has the map, which takes two file replacements. Meanwhile its store reduced records to format 3, and would have dropped their new fields.
With disk operations of 20 ms, the simulator saw such records (`DiskFormatTest`). A client's record now waits for the format. Raising the disks before the
commit was rejected by reading: it misses a node that registers during the command. Gating all requests was rejected because a full disk would stop reads.
