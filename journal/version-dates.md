# Dating versions under clock skew

## Problem

A PUT through a gateway whose clock was 10 minutes ahead, then an overwrite through another: a GET with the first
`Last-Modified` as `If-Modified-Since` got 304 for replaced bytes. Each gateway dated a version by its own clock.

The simulator had clock jumps of up to a year, but its workload wrote no dates and read none. The audit runs on one
clock and sends no conditional GET. The workload now dates each PUT, and `date_checker.cc` evaluates
`If-Modified-Since` for each two successive PUTs that overlap no other write. `version_date_test.cc` covers revisions,
deletes and frequent overwrites at four offsets.

## Options

| Option | Outcome |
|---|---|
| The later of the two dates | Not enough: an equal date also gives 304 |
| One second after the predecessor | A key with 50 writes/s would gain 49 s per second. Doing so only when the predecessor lies in the future has the same runaway, after one write with 2 ms of skew at the turn of a second |
| The stage reply carries the date | Costs an index lookup on 12 nodes per overwrite, and needs new nodes |
| The tag's counter is a hybrid logical clock | Chosen. The stage already returns the tag, no node changes, and old gateways still order correctly. By arithmetic, the counter's varint grows from 1 to 6 bytes |

A version that shares its second with its predecessor gets the last nanosecond of that second, and
`If-Modified-Since` treats an equal date as modified for such a version. That needs no new stored field, and also
removes the wrong 304 after two writes within one second, which needs no skew.

## Overlapping writes

Two overlapping writes did not see each other. The higher epoch won even with the earlier date, and within one second neither
version was marked. The date checker skips overlapping writes, so only a directed test shows this.

| Option | Outcome, by reading |
|---|---|
| The tag takes the group's `changed_epoch`, which overlapping writes mostly share | Unsafe: a tag below the write's begin epoch can lose to a tombstone that is collected before the write's last commit |
| Correct the date after the commit | A version would change its date, and a crash leaves the wrong one |
| The index keeps the time of staged writes | It changes two stored formats for a value that matters for seconds |
| Owners keep the proposed epoch and time in memory, and return the maximum | Not enough with three writers: one adopts the third's epoch unseen, while the other has the later time |
| The same, and a writer whose proposal was raised stages again | Chosen. This is lattice agreement, so any two final proposals are ordered in both components |

A write without a concurrent one stages again only if its predecessor is dated in the future. The proposal adds about 10 bytes to
a stage, and one insertion and removal in a hash table per owner.

## What remains

- The tag of a conditional write or a revision directly follows its base, so a PUT that was staged earlier and commits later
  replaces it. Dating such a write by the PUT would let one abandoned PUT backdate every later conditional write.
- A proposal is forgotten if all 8 or more owners that two writes share restart between their stages, and a write stops
  after its third stage.
- After a tombstone is collected, nothing remembers the key's date.
- `If-Unmodified-Since` passes for an equal date. Failing it would make a client's own `Last-Modified` fail for good.
- For a version of the previous release, the start of its write stands in for its date.
