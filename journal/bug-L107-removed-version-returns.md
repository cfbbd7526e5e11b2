# L107 (earlier L46): a removed version returned

**Found by** reading, as L46, and then on real processes by a model-run tester: 909 to 1,665 of 3,000 versions whose removal had got 204 were served again.
The removals had ended before their links, a checkpoint followed, and one owner then got the links late.

**Cause.** An owner kept a removal only while its own head had the record of the version. The removal was already behind the checkpoint, so the notice of the link made it due at once.
The late owner still offered both records. The others pulled the removal, collected it again, and then stored the version. A delayed write-back did the same without a pull.

**Fix.** Three rules, none of which needs a feature version.

1. An owner that collects has every live record from before the horizon, which the verification of a rebuilt index already relies on. So such a record that it lacks was garbage.
   The store now keeps `collected_horizon` per shard, and does not store that record if a saved head supersedes it. Discarding the shard's records or rebuilding the index resets it.
2. An empty disk accepts everything, and its pull can end after any response. So a source puts the removal before such a record, in the same response.
3. A refilled owner has no `collected_horizon` until its first collection, and a test showed that a delayed write-back still restored the version there. So no owner takes such a record from a gateway.

| Option | Why not |
|---|---|
| The removal takes the garbage epoch of the head that replaces its version | That depends on the order of arrival. A refilled owner or a rebuilt index never saw the replacement, and collects at once |
| Keep the removal until the present head is behind the horizon | A key that is written every few hours would keep all of its removals |
| Only pull the removal first, as planned for L46 | The collection runs between the two, and write-backs remain |
| Only check in the puller and the write service | The check and the log's apply are not atomic |

**Tests.** `VersionHistoryTest.PulledHeadDoesNotRestoreARemovedVersion`, formerly an expected failure, and the three cases of `CollectedRemovalTest`. Each failed before its rule.

**Cost.** 8 bytes per shard in the index. A source does one more index lookup for each pulled record of a versioned bucket that is older than the checkpoint.

**Seen on the way.** A random simulation aborted, because the repeated stage of a noncurrent version read its version key on the event loop. `load_write` now loads it; see `VersionPrefetchTest`.
