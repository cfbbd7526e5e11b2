# H13: fences kept a node with a rebuilt index unavailable

## How it showed

An independent model-run test of the core removed one index of a group with 150,000 objects, while a bucket was deleted every 0.3 s. The group stayed at
11 pieces until the deletions stopped. Without them, the node was back after 2.5 s.

## Cause

The verification of the rebuilt records started at the first write in each attempt, and every fence ended an attempt.

## Fix

The shard's state keeps the cursor. A verified page stays valid, because no checkpoint can commit until this owner has its mark again.

## Tests

`DiskErrorTest.RebuiltIndexIsVerifiedBetweenFrequentFences`.

## Cost

None.
