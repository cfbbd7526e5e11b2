# G15: a partly fenced listing waited for a stalled owner

**Found by** the random simulation: seed 61005264 at 4652384, one of 6,000.

**Symptom.** A LIST failed after 6.5 s with `group=3 has fewer than 8 synced owners`, although 11 owners were healthy.

**Cause.** A rebuild changed the groups while the requests were in flight. Seven owners answered at the old epoch and four refused it. The
twelfth had a stalled disk but answered pings, so the quorum still seemed possible. The round waited for that owner until after the
deadline for retries. Reads and writes already ended a round whose route was stale.

**Fix.** A round fetches a newer map that a reply names. If an owner has refused a group that this map has changed, and the group still has
no quorum 1 s later, the round is repeated.

**Tests.** `ListingTest.DoesNotWaitForAStalledOwnerAfterAFence` failed before. With the fix applied to 4652384, the seed reaches the same
state (7 synced, 8 possible) and passes. The checker is unchanged.

**Rejected by reading.** Repeating a round at every new map would repeat slow scans throughout a rebalance;
`DoesNotRepeatASlowRoundForAMapThatChangesNoGroup` guards against that. A retry after the deadline would still wait up to 10 s for the stalled owner.

**Cost.** A round is repeated although slow scans that began before the change might have completed it.
