# O7: `MOVE_STALLED` for copies that only waited, and no `OBJECTS_LOST` after `accept-loss`

**Found by** an independent model-run test of the operator's tools. Its script was not kept, so the simulator tests below stand in for it.

**Symptom.** After a roll during a rebalance, the status showed `MOVE_STALLED` although the moves advanced. After `cluster accept-loss`, the
reopened groups were complete about 10 s before the status showed their lost objects.

**Cause.** One failed pass started a timer, and only a stored block of the same shard stopped it. So a copy that a fence or a restart had interrupted
was reported after 5 s of waiting for a lease, the throttle or one of the node's four running copies. The refill of a leased node had the same
mistake: its passes fail until the release, which then showed `REPAIR_STALLED`.

A node reports a version without enough pieces only after 10 s, because the other owners may have freed it for a successor that has not arrived.

**Fix.** A stall needs failures that span 5 s. A fence is no failure, and a lease or a pause clears the failures. Those of a queued copy are outdated once
another copy from its source has stored a block.

A catch-up that has skipped a version now refreshes its map and pulls from a sync quorum, which holds any saved successor. It then reports what is
still lost, no later than the complete slot.

**Tests.** The three cases of `QueuedCopyTest`, `RefillThatWaitsForALeaseIsNoStall` and `ReopenedGroupReportsItsLostObjectsBeforeItIsComplete` failed before.
Our first version of the lease test passed without the fix: a lease alone fails no pass while the move is runnable, so the source must stop first.

**Cost.** A real stall is reported at its first failure after 5 s, instead of at 5 s. A catch-up with a skipped version makes one more pull and scan.
A loss that a scrub finds keeps the delay of 10 s.
