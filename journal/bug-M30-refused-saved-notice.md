# M30: a full owner with every piece counted as unavailable

**Found by** the simulator's check of the status, in seed 71010975 of commit 0e5dae9.

**Symptom.** A node with a full file system reported a group as incomplete, although it had every version and piece. The status showed one piece too few, which can refuse a lease.

**Cause.** Another owner had one of those versions in the "saved" state. The node had no room to store that change, and anti-entropy took the failed pull for a missing record.

**Fix.** A refused "saved" state of a stored version fails no such pull, like a refused stage. The hashes still differ, so the node gets it once it has room. The seed passes with only this change.

**Test.** `FullClusterTest.OwnerWithoutRoomForASavedNoticeStaysAvailable`.

**Cost.** One index lookup per refused record.
