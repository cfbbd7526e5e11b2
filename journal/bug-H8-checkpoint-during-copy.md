# H8: a checkpoint during a move made its pull quadratic

**Found by** an independent model-run test of scale.

**Symptom.** With 732,000 objects in the group, the move had not ended after 800 s. Its first pull took 36 s.

**Cause.** After a checkpoint, the destination discards its records and keeps the blobs. For each remote page, the pull listed the local writes, and that
listing passed over all remaining blobs in one step of the event loop.

**Fix.** The pull looks up the ids of the remote page instead. The verification of a copy has the same listing, and meets the same run of blobs after a mass
deletion. So `query_writes` now jumps to the next leaf of the summary tree that has a write, after 128 entries without one.

The jump alone is not enough: a leaf spans 17 s, and a bulk load puts hundreds of thousands of writes into one.

**Tests.** `CheckpointDuringCopyTest` counts the index pages of the second pull: 321 before, 147 now. `UnlinkedBlobListingTest` counts the reads of a listing: 46 before, 17 now.

**Cost.** One index lookup per listed write, where an almost equal leaf needed one scan.
