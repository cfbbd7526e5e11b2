# L101: a failed or interrupted PUT replaced a later write

**Found by** three model-run testers, on real processes. It extends [L39](bug-L39-commit-in-transit.md).

## A rename

**Symptom.** A PUT failed while its gateway and one node were cut off. A CopyObject of 32 MiB to that key succeeded, and its source was deleted. After the heal, the key had the failed PUT: 5 of 5 runs.

**Cause.** The head of a linked copy always took the tag directly after its base, below the proposal of the failed PUT.

**Fix.** Without a condition it keeps the tag from its stage, as a completion does. An owner of 0.4 would refuse such a commit as overtaken although Paxos has chosen it, so this needs feature version 5. It costs no round.

**Test.** `UnreachableCommitTest.DoesNotReplaceALaterLinkedCopy`.

## Open

A conditional write or revision still takes a tag below a commit that only unreachable owners have. `UnreachableCommitTest.DoesNotReplaceALaterConditionalWrite` is the expected failure; it used to assert the loss.
