# L46: an interrupted pull restores a removed version

**Found by** reading. The store's part is reproduced. No test has shown it in a cluster.

**Cause.** An owner keeps a removal only while its own head has the record of the version. Once a later head is saved there, a checkpoint from before that head can collect the removal.
An owner that has missed the later head still offers both the record and its removal. If a pull from it stores the first and ends before the second, the puller enters the version under its key again.
The next complete pull from that source repairs it, unless the source has dropped both records by then. A read that finds the version can also write it back to other owners.

**Not fixed.** Either the puller stores the source's highest record of the version key first, or a removal stays until the head that replaced its version is older than the horizon.
For the first, `RecordPuller` already defers the records that close an upload. It could defer the versioned records from before the horizon too, and store them before those.

**Test.** `VersionHistoryTest.PulledHeadDoesNotRestoreARemovedVersion` is the expected failure. A fix in the puller must replace it by a scenario of the cluster simulation.
