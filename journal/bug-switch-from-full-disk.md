# A switch away from a full disk could leave 9 available slots

**Found by** a model-made review of the simulator's exemptions for [H1](bug-H1-full-cluster.md).

**Symptom.** A group had 10 available slots, and two full owners with backlogs. A switch from a third full owner, which had no backlog, was admitted and left 9.

**Cause.** The fix of H1 counted full owners with backlogs whenever the source was full. It argued that such a group was below 10 before the switch, which
holds only if the source is unavailable itself.

**Fix.** The exception requires that the source's slot is unavailable. Such a switch does not reduce the available slots. The simulator's check is narrowed alike.

**Rejected by reading.** Without any exception, a group with three full owners that have backlogs could never switch, and only a switch frees their space.

**Test.** `SwitchFromAFullDiskTakesNoAvailableSlotOfTheLastTen` failed before.

**Cost.** Such a move waits until one of the other two owners has switched or caught up, as in release 0.2.
