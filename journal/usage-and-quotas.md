# Usage, quotas and rates

**Problem.** The size of a bucket took a listing: 20 hours for 3 billion keys (calculated). Nothing bounded a user.

The options were compared by reasoning, and only the chosen ones were built.

## Counting

| Option | Verdict |
|---|---|
| Gateways report what they write | They do not know the size that an overwrite or a deletion frees, and a lost report or a failed write that takes effect makes the sum drift for good |
| Nodes scan their index periodically | Hours of lag at 150 million pieces, so no quota |
| A counter in each shard's row | Each write-back rewrites all buckets of the shard |
| **A row per shard and bucket, changed where a record enters or leaves the index** | It is in the same batch as the index, so it survives crashes, and a rebuild of the index recomputes it |

Only slots 0 to 3 count, which divides the memory and the rows by three. A group that accepts writes has two of them. The leader asks one owner per
group, only when somebody asks it, and at most once per second. A cluster without quotas, dashboard or scrapes sends nothing. Putting the
counters into heartbeats would have cost nodes times buckets entries each time.

An index of format 3 has no rows. A cursor then passes over its writes, and a write counts only below the cursor, so the pass runs beside
clients and across crashes. It begins at the first query, because it reads a third of the index. `StorePropertyTest` compares the rows
with its model, and `UsageCountsEachRecordOnceAcrossWritesAndCrashes` interrupts the pass.

The first version added the sizes to `/metrics`. That path is documented to name no bucket, and a test checks it, so they have the path `/usage`.

## Quotas

An exact quota needs a reservation at one place for each write. Instead a gateway thread asks the leader once per second for each bucket that has
a quota and gets uploads, which bounds the age of its usage to 4 s. We rejected adding the thread's own recent uploads: it cannot tell which of them the
answer includes, nor which were overwrites, so it would refuse uploads that fit.

An unknown usage admits uploads. Refusing them would turn an election, or the first count after an upgrade, into an outage.

## Rates

A rate holds per gateway process. Dividing a cluster-wide one by the number of gateways would give a client with one connection a hundredth of it, and
sharing it by demand needs an exchange that no other request needs. A paced request takes no ticket of the admission controller, and its waits do
not count as latency. Otherwise one limited user would shrink the concurrency of all others and slow the rebalance.

## Open

- The cost of the counters on the main job was not measured. It is two hash lookups per record on a third of the owners, and a row per shard and bucket in each write-back.
- No run shows that a limited user leaves the p99 of others unchanged.
- The leader sends its whole report to the dashboard, and was not tried with 10,000 buckets.
- An overwritten version whose owner has missed the notice counts until the next checkpoint.
- The Grafana dashboard has no panel for the usage, and no alert warns of a nearly full quota.
