# O103: an extension shortened a lease, and one of two quota changes was lost

**Found by** a model-run tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `max_lease_duration` was lowered, and with the leader's clock 2 h ahead, `maintenance extend` cut a lease of 1 h to that maximum | The guard against that compared wall times | The leader commits the monotonic remainder, which may exceed the maximum | `LeaseExtensionTest` |
| Two concurrent `bucket set` exited 0, and one limit was missing | Each wrote the whole quota that it had read | The command has the revision that it has read, and is repeated up to 16 times | `BucketConfigurationTest.OnlyOneChangeFollowsABaseRevision` |

Both change a monitor command, so they need feature version 5. Before that, such an extension commits nothing, and the quota change has no check.
Dropping only the comparison, as the tester proposed, would let a later leader end the lease before the extension does, because a restart lengthens this leader's remainder.
