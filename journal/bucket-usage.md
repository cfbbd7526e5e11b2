# Bucket usage and quotas

## Problem

The size of a bucket was known only by listing it, and nothing kept one client from filling the cluster. A query must not scan, a write must not
get slower, and the objects of format version 1 must count. [quotas.md](../docs/quotas.md) has the result. Only the chosen options were built.

## What the nodes count

| Option | Outcome |
|---|---|
| Gateways report what they write | They do not know the size that an overwrite frees, and a crash loses a report for good |
| One counter per node and bucket, divided by 12 | Wrong while a node is down or a slot moves |
| The highest version of each key | Exact without the notice, but the removal of a highest version needs another index read |
| Each committed record, per shard and bucket | Chosen. The insertion and the removal of a record already have its size. A version whose notice is lost counts until a checkpoint |

The counters have index rows of their own. Inside the shard's row, each write-back would have encoded up to 10,000 buckets per shard.
They reach the disk in the same batch as the log position, so a replay neither loses nor repeats a change.

The migration to format version 2 already passes every record once. A record counts exactly if its key is below the migration's cursor, so
writes during the migration need no other rule.

## How the leader sums them

Reports per group would cost the leader up to 4,096 times 10,000 entries. Reports per node overlap or leave gaps while the map changes.
So the leader asks: it assigns each group to one synced owner, and assigns the groups of a failed call again.

## Enforcement

An exact quota needs a reservation per write, or budgets that gateways lease. Instead the leader sets one flag in the map, which costs a
write one lookup. An overwrite and a multipart completion count twice until their notices arrive, so the leader surveys again after 200 ms
before it changes the flag.
