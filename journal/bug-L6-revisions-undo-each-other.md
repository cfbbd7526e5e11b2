# L6: a copy to the same key reverted tags and metadata

**Found by** independent model-run tests of histories and of the object layer.

**Symptom.** A copy that added a checksum restored tags and metadata that had been changed, and read back, while it hashed.

**Cause.** A revision wrote all attributes as it had read them at its start, and a metadata revision superseded every tag revision of its base.
A test even expected the loss of the tags.

**Fix.** Revisions are chosen by the key's Paxos, and each applies its change to the attributes that its ballot reads. They keep their tag format.
A retry after the stage has seen a newer revision would have been cheaper, but leaves a window of one round trip.

**Tests.** `test_write_order.py`, which fails on release 0.2, and `RevisionsOfOneBaseDoNotUndoEachOther`.

**Cost.** A tag or metadata change has four durable rounds instead of two, and leaves two register tombstones. A second test found that
48 clients that tag one key fell from 8,683 to 168 responses in 15 s. A tag change replaces all tags, so it now succeeds without a ballot once a
concurrent one is saved (`ConcurrentTagChangesShareARevision`).
