# O105: the status and the dashboard misdirected the operator

**Found by** a model-run tester in a browser, on 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With three nodes that no gateway reaches, the first alert promised a rebuild, and the nodes were green | The alerts on pieces had one remedy and one prediction. A node's status lacked its reachability | They refer to `NODE_UNREACHABLE`, and such a node is drawn as down | `test_status_predicts_no_rebuild_of_unreachable_nodes` |
| A leader that was paused for 300 of every 500 ms got up to 7 healthy nodes named in `NODE_SLOW` | A node's round trip to the leader includes those pauses. Heartbeats have the same period, so those of some nodes always meet them | The leader ignores round trips while it pauses for 50 ms per second or more, and in its first 6 s | `PausingLeaderTest` |
| An election showed the page for a lost majority | The page asked the known leader once | It asks each new leader for up to 4 s | `test_dashboard_shows_no_lost_majority_during_an_election` |
| A bucket at its quota was not marked, and an unknown usage vanished | The page had no quotas | It marks them, and says that the usage is unknown | `test_usage_follows_every_kind_of_write_and_the_loss_of_owners`, for the mark |

**Failed attempts.** The first test passed without the fix, as did 2 runs on real processes: nodes that start together send their heartbeats in phase, and are all equally slow. The test now spreads them.
It then failed with the first fix too, which used the median of the leader's pauses: a node's median can rise before that.

**Rejected by reasoning.** Subtracting the leader's pauses per second leaves most of a pause that is longer than that. The minimum of the round trips does not help a node whose heartbeats are in phase with the pauses.

**Cost.** Under a pausing leader, a node with a slow link is named only if it misses writes. Without a majority, the page takes 4 s.
