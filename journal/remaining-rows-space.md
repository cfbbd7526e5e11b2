# Remaining rows on the store, downloads and full disks

What earlier journal entries left open in these areas, and what became of it. Model-made.

| Row | State |
|---|---|
| A node without a free page does not start (H1, U1) | Fixed if it has had room for `reserve-for-start` once: `test_node_starts_repeatedly_after_another_program_has_taken_its_reserve`. A program that takes each freed byte at once still prevents the start; that needs a read-only start, a new feature |
| A second fault fills the released reserve, and the power fails | Fixed: `RestoresTheWholeRingAfterAnotherProgramHasTakenTheReserve`. The random runs no longer permit that exit |
| Deletions on a file system whose reserve is gone; conditional deletions on a full one | Open as [H1](bug-H1-full-cluster.md#still-open-conditional-deletions), with two expected failures. No new attempt |
| Three nodes with unreadable log bytes wait at their start (H10) | Not attempted. It needs a new feature: a node that serves its pieces but does not vouch for its records |
| An unreadable `identity` (H10) | Not attempted. It needs a second copy with the format version. Until then it counts as the loss of that disk |
| A node stayed at 0 free bytes for 80 s | Not shown again in 6 runs of `test_cluster_with_full_file_systems_recovers` on a machine with a load of about 60 on 32 cores |
| Lifecycle passes and re-encodings start over at each restart | Not attempted. It needs a stored position. By reading, finished deletions and objects are not repeated, but the scans are: 51,200 keys and 1,280 records per second |
| One stopped owner keeps small full nodes full | Open as [H114](bug-H114-stopped-owner-keeps-a-full-group-full.md), with an expected failure |
| The stage of a revision or completion keeps its space after a restart of all owners (G20, G21) | Fixed: `DeletionFreesThePiecesAfterARestartOfAllOwners` |
| Space after lost notices; a write into a forgotten bucket (L11) | Not attempted. By reading, a checkpoint frees the first, and a node's next start the second |
| RocksDB's level 0 and the lost objects in memory have no bound | Not attempted. By reading, level 0 grows while compactions lack room or fall behind, and a lost object takes one map entry on each owner |
| A refused repair delays the smaller pieces of other shards for 10 minutes | Fixed: `RefusalOfALargePieceDelaysNoSmallerOne`, a unit test of the rule |
| Lifecycle with `NewerNoncurrentVersions` 100 is slower than in 0.4.0 | Open as a [cost of L105](bug-L105-lifecycle-removes-current-version.md), after one failed attempt |
