# H106: the cost of a write grew with the writers or links of its key

**Fixed. Found by** a model-run tester of caches and overload, on 0.4.0.

| How it showed | Cause |
|---|---|
| 3,000 connections write one versioned key. An iteration of a node's event loop takes up to 4.9 s of CPU time, 4 to 11 nodes are marked down, and other buckets get 503. The index must exceed its cache | The lookups before a mutation decoded every record of the head, on its arrival and again for its batch. The head grows with the concurrent writers. A "saved" notice of an unversioned key did the same |
| 1,000 concurrent copies of one object of 300 parts take a node past 1 GiB, and mark nodes down | Each copy rewrote the link list of every part. Each write that waited for an index read also kept its own copy of every write-back that overtook it |

**Fix.**

- A record looks up only the versions that it removes, and the two lowest that remain. `MutationLoader` visits each version and link once per batch or collection step.
  The lookups on arrival only warm the cache, so they stop after 4 elements of a list.
- From format 5, the entry of a blob lists 8 links, and further ones are `L` rows without a value. Adding or removing one reads nothing. They are scanned only
  when the blob's rows change, as in a repair.
- Waiting lookups share an overtaking write-back.

| On 4 cores, one run each | Before | After |
|---|---|---|
| 3,000 writers: longest iteration of a node | 0.22 s at the start of this round | 0.02 s |
| The same: PUTs that succeed | 1,717 | 8,093 |
| 3,000 copies by 1,000 clients | A node passes 1 GiB, and no copy succeeds for 20 s (the tester's runs) | All succeed in 30 s. The largest node has 204 MiB |
| Index reads of a version above 200 unsaved ones | 419 | Under 50 |

**Cost.** An index that fits its cache now looks up a record's own entry once more per batch. A link beyond the eighth takes a key of 49 bytes instead of 17 bytes of a row.
Below feature version 5, and for links from before it, the lists stay as they were.

**Options.** Links of a key of clients stay in the entry, because a saved version finds its obsolete stages there. Only concurrent revisions and copies to the same key add those.
Rows only for the tails of copies, without the first 8, would make each repair of a copied object scan a range. Letting copies share a tail changes the protocol of its release.
`StepOrder::kQueued` for writes would put them behind listings.

**What remains.** The nodes now spend their time on the polls of the key's queue, which is H111: 1,670 of those PUTs timed out after 20 s, and so did all of 3,000 concurrent tag changes.

**Test.** `HotKeyTest` counts index reads and the size of the largest row; two of its cases fail without the fix. `LinkRowTest` follows the rows through repairs, restarts and removals.
`HistoryLookupTest` applies random batches to an uncached index, where a read that no step has loaded aborts. They replace an expected failure that compared CPU times.
That test is not kept as a passing one: a ratio of CPU times is a speed target, which belongs in a benchmark.
