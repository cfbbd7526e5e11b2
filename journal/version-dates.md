# Dating versions under clock skew

[The date rule](date-rule.md) has since replaced the end-of-second marker.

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

## What remains

- [U4](bug-U4-dates-of-overlapping-writes.md) has the overlapping writes.
- After a tombstone is collected, nothing remembers the key's date.
- `If-Unmodified-Since` passes for an equal date. Failing it would make a client's own `Last-Modified` fail for good.
- For a version of the previous release, the start of its write stands in for its date.
