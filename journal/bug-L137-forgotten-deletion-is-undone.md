# L137: a held PUT undid a deletion that left no record

**Found by** a model-run tester of the write order. A gateway is paused with a PUT in its socket, a later deletion is acknowledged, and the owners restart one by one.

| Deletion | Keys that came back | Without the restart |
|---|---|---|
| A plain one on a full cluster, whose early checkpoint collects the tombstone within 67 s. 0.4.0 has this too | 32 of 32 | 0 of 16 |
| The removal of an absent null version, with suspended versioning | 16 of 16 | 0 of 8 |

**Cause.** An owner that had forgotten the key still proved a write if the key had no record and the request was younger than `max_write_duration`. That took a setting for the lifetime of a tombstone, and assumed that every deletion writes one.
[The survey of the losses](remaining-losses.md) had wrongly counted the first case as fixed by the tickets.

**Fix.** A checkpoint collects only tombstones that were begun before its horizon, and a write begins with a map of the last second. So a missing record proves a write only if the gateway had the horizon's epoch 1 s before the arrival.
Each process keeps the receipt times of up to 4,096 maps, about one per second. With suspended versioning, only the owners' memory proves a write.

| Rejected by reasoning | Why |
|---|---|
| Bound the age by the 30 s of an early horizon | It would refuse every long copy to a new key on a busy cluster |
| The removal of an absent null version writes a tombstone | It adds a record that a full cluster must admit, for a request that changes nothing |

**Two faults of the first version,** found by a model-run review. A gateway refused slow PUTs of new keys in its first second, because it had no map of 1 s before them; the map of the checkpoint itself now suffices at the arrival.
And the rule for suspended versioning refused every long UploadPartCopy on a busy cluster; it now covers only objects.

A second review enabled the versioning during the pause, and the key appeared as a numbered version in 24 of 24 cases. The map does not date that change, so a gateway now notes when it last learned of one, for any bucket.

**Tests.** `DoesNotUndoALaterDeletionThatIsCollectedAndForgotten` now raises the setting after the collection, and `DoesNotUndoAForgottenRemovalOfAnAbsentNullVersion` is new. Both fail without their rule. The two faults have the tests `NewGatewayWritesAnAbsentKey...` and `SuspendedVersioningRefusesNoPart...`.

**Cost, counted.** No message. With suspended versioning, a write of an object gets 503 if 4 owners have restarted or have seen 65,000 other keys since its arrival.
