# Listing without a bucket index

## Problem

Keys are hashed to groups, so each page of a listing is spread over all nodes. A page must be
linearizable for each key, must not wait for a frozen node, and must cost what the page holds, not
what the bucket holds. A separate bucket index would add a second write and a second thing to repair.

## Design

A round asks every owner to scan its (bucket, key) index from one position. It ends when each group
has 8 synced responses, and is valid up to the name at which some group would have fewer than 8. A key
is decided if 8 owners report its highest tag; any other key is read, which includes the write-back.

| Decision | Alternative | Reason |
|---|---|---|
| Ask each node for its share of the page plus 4 standard deviations | A full page from each | 240,000 entries for a page of 1,000 on 240 nodes |
| Rounds have no state: the next one asks all nodes from where the last was valid, with a limit scaled by its yield | A cursor for each node | Each cursor would need its own set of synced groups and its own epoch. A second round is rare without a delimiter |
| For a common prefix, a node reports its first live key and seeks past the rest | Report only the prefix | An owner that missed a delete would revive an empty prefix. The key can be checked like any other |
| Nodes omit saved tombstones but report unsaved ones | Omit all | An unsaved tombstone on 4 owners can hide a version on 8. The listing would omit the key, and a later read return it |

Because saved tombstones are omitted, a saved live version on a few owners proves nothing here,
although it does in a read.

If the first key of a common prefix turns out to be deleted, the owners that reported it as live have
skipped the rest of that prefix, so a new round starts after the key.

## Measured

Index entries visited on 240 simulated nodes, with 1,024 groups and 20,000 keys in 100 directories
(`ListingTest.ScansInProportionToThePageOn240Nodes`). Each page took one round and no read. The latency at
that scale is in `docs/performance.md`.

| Page | Entries visited | Entries that the owners hold for it |
|---|---|---|
| 1,000 keys | 19,690 | 12,000 |
| 10 keys | 1,907 | 120 |
| 100 common prefixes | 23,998 | about 24,000: nearly every node has a key in each |

## Limits

- Every page costs one request per node, and a page of large directories one seek per directory and node.
- A page scans the tombstones in its range until a checkpoint removes them, at most 2,048 per request.
- Any change of a group's `changed_epoch` during a round repeats the whole round.
