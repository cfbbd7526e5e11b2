# L119: the crash of one node deleted acknowledged null versions

**Found by** a model-run tester on real processes: 191 of 300 keys in 3 of 3 runs, after a client had closed a DeleteObjects. An owner that only stalled during a checkpoint served stale heads instead.

**Cause.** The tag of a null version's removal is 2^32 conditional writes above that version, and only the link of its refresh lifts the head above it.
If the removal failed before the refresh below a conditional head, a checkpoint collected it, and the next conditional null version got a lower tag.
A collection is not logged, so a replay or an index rebuild brought the removal back. It then superseded the new version on all owners.

**Fix.** From feature version 5, an owner does not collect that removal while a derived record of its head precedes it. A conditional write therefore sees it, and refreshes the head first, as it always did before a checkpoint.
Once the head has passed it, every later version is higher, so its return is harmless.

| Option | Why not |
|---|---|
| Flush the index after a collection | A late owner and a rebuild have the removal too |
| Give each conditional null version a tag 2^32 higher | The order with concurrent removals and unconditional writes would need a new argument |
| Keep the removal at feature version 4 too | If most owners run 0.4.0, a gateway can miss it, and the others would bring it back without a crash |

**The same kind.** A search for other records that supersede a live null version found three. Each was shown in the simulator, none on real processes.

- The verification of a rebuilt index compared a write from before the versioning with the source's head. If that one source had missed the write and had a numbered successor, all rebuilt owners discarded the null version. It now compares the null version's key.
- The guard of a collected head was unversioned, so it also entered the null version's key. It is now a link in a versioned bucket.
- The stage collector gave a collected null version a guard at the horizon, above the next conditional null version. It now writes none for a version's key.

**Left.** A version that 0.4.0 has already written below a collected removal stays exposed to an index rebuild until a compaction has dropped that removal from the logs.

**Tests.** `UnfinishedNullRemovalTest`, and three cases of `VersionCollectionTest`. The simulator's garbage check now permits the kept removal.

**Cost.** One tombstone per name stays until the next write or refresh; with object lock, until the next unconditional write. An owner reads the null version's entry when it replaces a conditional head or a link of a versioned name.
The conditional write that finishes the removal runs a refresh. If it is then over 250 ms old, it can take its own link for a later write and get 503, as was seen on an overloaded machine.
