# H119: the writes of a key waited for 257 s (open)

**Found by** the random simulation `KeepsVersions` with seed 66, on a tree between two commits. Under continuous faults, 16 writes of one key waited for 257 simulated seconds and then got 503.

The cause was not found. It is not [G111](bug-G111-writes-wait-in-a-cycle.md), because the cluster had feature version 5. Later changes have shifted the schedule, so that seed no longer shows it, and there is no test.
A sweep of new seeds is the next step.
