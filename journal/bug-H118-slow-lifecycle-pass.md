# H118: a lifecycle rule that keeps many versions is slow (open)

**Found by** a model-run review of the fix of [L105](bug-L105-lifecycle-removes-current-version.md), which causes it: an expiry settles and reads up to `NewerNoncurrentVersions` + 1 successors.

With a count of 100, a pass over 300 versions takes 25 to 43 s instead of 6.6 s. One attempt gained nothing and was dropped; that file has it. No test shows this, because it is a ratio of speeds.
