# H9: conditional writes slowed ListMultipartUploads (partly fixed)

**Found by** an independent model-run test at scale.

**Symptom.** After 120,000 conditional creations, an empty upload listing took 1.5 to 3.5 s.

**Cause.** The first promise and acceptance of a key get no notice. Nodes report unsaved tombstones, so all of them reached the gateway.

**Fix.** A node omits the registers, which never have a live version. The listing fell from 1.84 to 0.42 s, in one run each on a busy machine.

**Open.** A node still visits their index rows until a checkpoint, as it does those of closed uploads. A key range of their own would avoid that, but
running ballots would have to move to it during an upgrade. We have not built that.

**Test.** `RegisterListingTest`, whose second case is the expected failure.

**Cost.** None.
