# L28: going back to 0.2.0 made quarantined objects unreadable

**Found by** a model-made review of [the fix of L4](bug-L4-read-errors.md), and then reproduced with both releases.

**Symptom.** At feature version 2, five nodes had EIO during one audit. The cluster stopped, the errors ended, and it started with 0.2.0. All 12 objects then got 503,
although no byte had changed. We had guessed that the roll's leases prevent this, but an object with fewer than 8 pieces blocks no lease.

If 0.2.0 repaired such a block and the node was upgraded again, the store returned its row twice, counted it twice and never freed the old segment. We saw that only in a unit test; GETs stayed right.

**Cause.** The index keeps a quarantined block under its row plus 2^30. Release 0.2.0 never looks there, and by its code, its compaction deletes the block as corrupt. Its repair adds the true row beside it.

**Fix.** Before feature version 3, a clean stop moves the quarantined blocks back to their rows, and lists them in a field of the index's header. A start of this release quarantines them again,
and 0.2.0 drops the field. Reads ignore a quarantined row that has another copy, and a compaction removes it. The same run then read all 12 objects under 0.2.0.

| Option | Outcome |
|---|---|
| Read the blocks once more at the stop | Rejected by reading: the restart or reboot is often what ends the errors |
| End the quarantine at the stop, without the list | Rejected by reading: each restart of this release would count corrupt pieces |
| Find the blocks by a scan of the incomplete writes | Rejected by reading: a node in a refill would take minutes to stop |

**Tests.** `QuarantineDowngradeTest`.

**Cost.** Two index lookups per quarantined blob at such a stop. After going back, a corrupt block counts as present until 0.2.0 reads it. The stop covers up to 262,144 blobs
that this process has quarantined or tried to repair. Blocks beyond that, and those of a node that was killed, are readable again only under this release.
