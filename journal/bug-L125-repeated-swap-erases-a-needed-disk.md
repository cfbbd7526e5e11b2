# L125: a repeated swap erases a disk that a group needs

**Found by** a model-run tester of the operator's tools, on 0.4.0.

**How it showed.** `node replace-disk --exec` stopped its node and failed, so its lease remained. Four other disks failed. The repeated command erased the intact disk, and 32 of 32 objects were lost. Without the old lease it waited.

**Cause.** The leader evaluates a repeated request only for the nodes that still run, because stopping a stopped node changes nothing. A swap does more than stop it.

**Fix.** While the old disk is in a node that is down under the swap's own lease, the swap evaluates that node as a new request for 10 pieces (`has_needed_disk`). It waits like a first swap.
The first fix covered only `replace-disk`. A second tester lost the same 32 objects with a `maintenance roll` whose command replaces the disk, so the rule now holds for every command that will run again.

**Rejected.** Evaluating down nodes in the leader would also refuse the repeated request by which an operator lengthens a lease during a failure.

**Cost.** If the first command had already erased the disk but not started the node, the repeated one waits too while a group has under 10 pieces. So does a repeated roll whose command would only start the node. The operator starts the node by hand.

**Test.** `test_repeated_swap_does_not_erase_a_needed_disk`. The tester's script passes: 0 of 32 objects lost.
