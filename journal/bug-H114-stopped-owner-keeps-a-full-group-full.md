# H114: a stopped owner keeps a group of tiny objects full (open)

**Found by** a model's reading of [space-reclamation.md](space-reclamation.md), and then shown in the simulator.

**Symptom.** Nodes of 2 MiB are filled with objects of 8 bytes and long keys, one owner stops, and all objects are deleted. A PUT of 512 KiB still gets 507 after 3 minutes, and succeeds after the owner's return.
With objects of 1,000 bytes, it succeeds without the owner.

**Cause.** A tombstone is about as large as such an object, and only a checkpoint of all 12 owners removes it.

**Not attempted.** A checkpoint could leave out an owner, which would then discard its records like an old disk. The rules for void conditional writes assume that a checkpoint has copied the commits of all 12,
and a lease promises that its node returns with its records. Both need a model first.

**Test.** `WritesResumeAfterAllSmallObjectsAreDeletedWhileAnOwnerIsDown` is an expected failure.
