# H9: conditional writes slowed ListMultipartUploads

**Found by** an independent model-run test at scale.

**Symptom.** After 120,000 conditional creations, an empty upload listing took 1.5 to 3.5 s.

**Cause.** The first promise and acceptance of a key get no notice. Nodes report unsaved tombstones, so all of them reached the gateway.

**Fix.** Omitting the registers from a node's response took the listing only from 1.84 to 0.42 s, because the node still visited their rows. We wrongly
assumed that a range of their own needs new keys, and so a migration of running ballots. The index already has a hidden range for saved tombstones,
which lookups also search, in release 0.2 too. The registers' rows now go there, and a listing visits only those that are not written back yet.

**Tests.** `RegisterScanTest` and `RegisterListingTest`.

**Cost.** A lookup of a stored register reads two index keys instead of one.
