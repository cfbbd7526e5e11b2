# M29: writes during a held switch were moved without the throttle

**Found by** an independent model-run test of the operator's tools, in 2 of 2 runs.

**Symptom.** Two leased racks held the switches of finished copies while clients wrote 400 MB. After the release, 38 MB moved within 5 s at a throttle of
256 KiB/s. With the fix, the same script measured 1.4 MB in one run.

**Cause.** A finished copy stayed ready for its switch however old it was, and the remainder after a switch waits for no budget.

**Fix.** A copy expires after 5 s, or after the duration of its pass if that is longer. Once the map allows the switch, the destination repeats the throttled
pass, and reads back only the new pieces. These passes do not queue behind first copies.

**Rejected by reading.** Repeating the pass throughout the hold would copy data that is overwritten before the switch. With a fixed lifetime, a move
whose group is written faster than the throttle could miss every switch under recurring holds.

**Test.** `HeldSwitchTest.WritesDuringTheHoldAreMovedWithinTheThrottle` failed without the fix.

**Cost.** A held switch comes up to 1 s and one pass later, so it can miss a short gap between two holds. The remainder still has the writes
during the last pass and its lifetime, because a move must end even if clients write faster than the throttle.
