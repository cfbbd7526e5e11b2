# The remainder of a move was not read back before the source was released

**Found by** reading, in an independent model-run test of the core, and then shown in the simulator.

**Symptom.** A block that the destination's disk had stored wrongly after the switch stayed unnoticed, and the source deleted its intact copy. The stripe had 11 pieces
until a scrub.

**Cause.** Only the background copy was read back. The pieces fetched after the switch were checked only on arrival.

**Fix.** Each page of the remainder is read back from the disk. A damaged piece fails the pass, whose retry fetches it again.

**Test.** `MoveProgressTest.RemainderIsReadBackBeforeTheRelease`.

**Cost.** A switch takes one more read of its remainder. A rebuild is not read back, nor is a page whose destination crashes between its write and that read.
