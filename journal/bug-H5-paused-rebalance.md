# H5: a paused rebalance blocked the rebuild of a lost rack

**Found by** an independent model-run test of maintenance.

**Symptom.** A rack was lost during a paused expansion. 25 of 32 groups stayed at 11 pieces with `REBUILD_BLOCKED`, although the new rack was nearly empty.

**Cause.** The rebuild planner counted another slot's planned destination as a piece in that rack, as a role of that node, and as used space.

**Fix.** If that leaves no node, the planner ignores the planned moves. The rebuild cancels the group's moves into its rack. Taking the very node that
was another slot's destination needs feature version 3, since it changes what a log entry does.

**Test.** `PausedRebalanceTest`, with one and with three new nodes; both failed before.

**Cost.** The cancelled moves need a new `rebalance start`. For a drain, `DRAIN_STALLED` says so.
