# The order of an expiry and the changes that invalidate its rule

## Problem

A deletion by a lifecycle rule is chosen by the Paxos instance of its key, but its condition depends on state outside that key: the bucket's rules
([L117](bug-L117-deleted-rule-still-expires.md)), and the versions above it ([L105](bug-L105-lifecycle-removes-current-version.md)). No check before the proposal suffices.
The node can stall after it, and a proposed deletion is finished by whoever runs the key's next ballot, hours later.

## Options

Only the last was built. The others are judged by reading.

| Option | Why not |
|---|---|
| Check again before each deletion | It only narrows the window |
| Store the rule's revision in the entry, and let a later ballot cancel it | A commit on few owners, such as the cut-off node's own, still spreads after a read has shown the object. A cancellation could also revive an object that a read has found absent |
| The same, with a fence at each change of the rules | The commits from before the fence remain. It does nothing for L105 |
| A register for each group that names the running deletion | An old and a new owner can both write it, so it needs ballots of its own |
| An object in an internal bucket for each deletion | Four more durable rounds, and those of crashed nodes need a collector |
| Find the pending deletions by a scan of the acceptances | An owner has one for every ordered write since the last checkpoint |
| **Use the stage, which every deletion already has on 10 owners** | Chosen |

## The rule

The expiry stages, then checks, then runs its ballot. Whoever invalidates the check first makes that visible, then lists the staged expiries from 8 owners, and finishes or voids each
by a ballot. One of the two sees the other.

| Change | Visible by | The expiry's check |
|---|---|---|
| Of the rules | The leader's commit | A map that the leader has confirmed |
| Removal of a version | The promise of its ballot | It settles the instances of the nearest successors, and reads them |

An expiry is marked by a reserved value of the record's `origin`, so the record's format is unchanged. Owners index such stages under the prefix `D`.

## Checks

`ExpiryRaceTest` interrupts the node every 400 us of a deletion, by a pause, a partition and a crash. With one part removed:

| Without | Fails |
|---|---|
| The listing after a change of the rules | 8 of 9 cases |
| The listing in a removal's ballot | 6 of 6 cases |
| The check of the successors | None of those, because they all begin after the stage. `ExpiryScheduleTest` got a case for it, which fails |
| The leader's confirmation of the map | None. The majority probe of the stage brings the new map within milliseconds, unless its quorum lags the leader. It stays, because the argument needs it |

## Wrong guesses

- We meant to withdraw a voided stage, as for a revision. But the listing can come from an owner that only lacks the commit, and a withdrawal has the id of that delete marker. So the stage stays until a checkpoint.
- An abort has no stage. A staged deletion of the object's key could not be withdrawn if that key is absent, so the abort stages one of the upload's key.
- Versions were removed from the latest down. Each removal then changed the successor of the next, so the order is now the reverse.
