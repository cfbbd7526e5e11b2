# L136: an interrupted write outlasted a removal

**Found by** two model-run testers, on real processes with a killed gateway.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a suspended bucket, a conditional PUT or completion took effect after a later removal of the absent null version: 17 of 80 | That removal runs no ballot, and its refresh then committed the pending write | It settles the name before it reads again | `DelayedWriteTest.InterruptedConditionalWriteDoesNotUndoTheRemovalOfAnAbsentNullVersion` |
| A 404 named a removed delete marker, and `bucket restore` skipped the key each time: 35 of 60 | Owners do not list a head that is a marker, so no listing refreshed it | That 404 reads the marker's version, and the restore refreshes such a head | `BucketRestoreTest.RestoresAKeyWhoseHeadIsARemovedDeleteMarker`; none for the 404 |
| An interrupted tag change to the same value counted its version twice | A read took the head for current without a link | It uses the refresh's own rule | `StaleHeadTest.ReadLinksARevisionThatHasChangedNothing` |

Comparing markers in the listing was tried first, and changed nothing. The usage of the last row stays too high until the version is read by its id or changed again.

**Cost, counted.** One more read round for a 404 with a delete marker, and three for the removal of an absent null version. Without the monitors, the 404 of a key with such a head takes 3 s, because its refresh fails.
