# O109: `replace-disk --restart` exits 0 without a swap

**Found by** a model-run tester of the operator's tools, on 0.4.0, while the new disk of an earlier swap still refilled.

**Cause.** A refill counted as proof that the swap had happened, even after `--restart`.

**Fix.** `--restart` is recorded in the swap's saved state, and then only another disk id is such proof. The swap waits for the refill's end, because a lease would hold it.
The first fix missed the same test in the copy of the slots, so a second tester saw a healthy disk erased without its copy. The copy now waits for the refill too.

**Test.** `test_restarted_swap_replaces_a_disk_that_still_refills`.
