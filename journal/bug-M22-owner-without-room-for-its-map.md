# M22: an owner without room for its map counted as complete

**Found by** a rare failure of `test_cluster_with_full_file_systems_recovers[other-program]`. One node had no free byte and had missed writes for a minute, but the status showed 12 pieces in every group.

**Cause.** An owner learns of a missed write from its neighbor's offer. After a rebalance, it stores the new map before it handles that request. That failed, so it never saw the offer.

**Fix.** While the map cannot be written, the owner records the offer first. Its pull then fails, which is a backlog.

**Test.** `FullClusterTest.OwnerWithoutRoomForItsMapReportsTheWritesThatItMisses`.

**Cost.** None.

## Why the node had no free byte

The test failed in 2 of 15 runs on a loaded machine. A node that checks its space while the test writes the filler releases its reserve file, and the filler takes that too.
We did not observe this race, but filling the released space by force gave the same errors in the node's log. The test now pauses the nodes while it writes the fillers.
