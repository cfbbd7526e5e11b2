# M28: a roll and a rebalance waited for each other on a full node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A roll waited for the catch-up of a full node, and its lease held the moves that would have freed the space.

**Cause.** The roll released a node before its catch-up only for a refill, or after `--node-timeout`.

**Fix.** It also releases a node with a full disk once that node has returned. It still waits for the catch-up, and names the full disk.

**Test.** `test_roll_releases_a_full_node_that_cannot_catch_up` failed before the fix.

**Cost.** None. The slots with a backlog count as unavailable without the lease too.

An independent model-run test of this fix found an older gap: this early release ignored a failed node on the same machine, whose command may still reboot it.
Such a node now keeps its lease, and the roll does not wait for it (`test_full_node_of_a_failed_machine_keeps_its_lease`, which failed before).
