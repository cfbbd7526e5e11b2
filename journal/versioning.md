# Versioning and object lock without a primary

## Problem

One leaked key or one mistaken `rclone sync` erased objects for good. Versions must be linearizable, survive a gateway's crash at any step, cost the same
for 1 and for 100,000 versions, and cost nothing in other buckets. [versioning.md](../docs/versioning.md) has the result.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| The store keeps the superseded records of the object's key | The key's index row grows with its versions. Notices, checkpoints, pulls and index rebuilds all assume that a lower tag is garbage, and a removed version needs a new kind of tombstone |
| A head key for the latest version, and a copy under a version key | Reads, the cache and listings stay as they are. But two keys must agree. After the latest version is removed, its predecessor is promoted, and a slow writer with a tag between the two then adds a version that the head never shows. A crash makes that permanent |
| The same, with every write ordered by Paxos | It is also linearizable for version listings. A PUT has five durable rounds, and writers of a hot key preempt each other |
| One key per version, and no head | Chosen. Each operation changes one key, and the store gains only an index prefix. Finding the latest version is one seek on each owner |

The price is a read round before each PUT, since the key must be known at the stage, and a second round in an uncached GET. Sending the first blocks with the
candidate would save that one. The monitors do not validate cached versions, because a version would be clean only if no version key of its object had a staged write.

The id reuses the key's field for an upload id, a delete marker is a reserved ETag, and the lock is a reserved metadata entry. So no record of another bucket has grown,
and listings need no further column.

## Mistakes found while designing

| First idea | Counterexample | Rule |
|---|---|---|
| Owners skip all tombstones | A tombstone on 4 owners hides the version from one read and not from the next | They skip only saved ones |
| After a tombstone, the read continues below it | A version is added and then the old one removed, between two rounds. The read returns one that never was the latest | It starts again at the top |
| One round of 8 owners suffices | Each acknowledged version may be missing on 2 of the 8. Four versions that replace each other within one round can all be missed | Owners report recent removals |
| The fence of the new map suffices | A stale gateway and stale nodes overwrite an object after PutBucketVersioning has returned | The request first brings the map to 8 owners of each group |
| Owners check a lock at the commit | A machine with a gateway and a node steps its clock. That node stores the tombstone, and the others pull it | They check at the stage |
| A removal is an unconditional tombstone | It overtakes a legal hold that was acknowledged meanwhile, or removes the base of a conditional write | It is a conditional write |
| A null version is locked like any other | An interrupted overwrite from before versioning, on 2 unreachable owners, spreads later | Its first lock asks all 12 owners |
| That check suffices | A model-made review found, and the simulator confirmed: a delayed DELETE from before versioning repeats its commit after the check. One owner that lacks the lock accepts it, and the others pull it | Such a write sends no commit under a map with object lock |

Reporting recent removals assumes that no monotonic clock runs twice as fast as another. The alternative without a clock, a second seek among the saved tombstones, would slow every read,
and make listings pass all versions removed since the last checkpoint.

## Measurements

With 100,000 versions, a GET took 0.4 ms (20%) and a PUT 0.6 ms (13%) longer than with one. My first guess was the fixed order
of the two requests, but shuffling them changed nothing, and a key with 50 versions showed no difference. A profile of the nodes showed RocksDB's seeks and no scan. The probable cause is that
such a key has rows in every file of the index, so one seek reads a block of each. These runs predate the upper bound of that seek, which keeps it from passing the removed versions of other objects. [performance.md](../docs/performance.md#many-versions) has a later run.

The first seven failures of the random simulation were the checker's. It omits a failed write that no read has returned, although a later change of the lock had read it. The workload now records that read.

Five rules were removed in turn. The seeds detected three within 3 runs: the ballot's check of the latest version, an id above the latest one, and a conditional id directly above its base.
About 40 seeds each did not detect the other two, so reporting unsaved tombstones and repeating a round that met a removal are argued only.

A model-made review of my own code after the first version found two errors. While versioning was suspended, an append-only key could replace a null version that lay behind a delete marker; it now cannot write then.
And a monitor recovery within seconds of enabling versioning could forget it, which would hide the new versions; a node now makes that map durable before the next write of the bucket.

## What remains

- Overlapping writes that get ids in one order can become visible in the other. Only ListObjectVersions shows it, and their dates can be in either order.
- A write that has sent its commit when the versioning changes finishes under the old setting.
- Every gateway sweeps every bucket with lifecycle rules, from its first key.
- Rules for current versions, tags, sizes and transitions are not implemented.
