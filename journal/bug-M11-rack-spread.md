# M11: two pieces in one rack, and two false outputs

**Found by** an independent model-run test of maintenance. Each test below failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a switch back, 4 of 8 groups had two pieces in one rack | A planned move into the vacated rack stayed | The switch back cancels it | `RackSpreadTest` |
| The same, found by reading: another slot has already taken that rack, or the rack to which the interrupted move is repeated | Neither step looked at the racks | Neither happens if it makes the spread worse. The slot is then rebuilt after its timer | `RackSpreadTest` |
| `drain --rack --wait` called a renamed, full rack empty | It looked for the old name after the wait | It resolves the nodes before the wait | `test_drain_result.py` |
| Moves copied to a leased destination while the status said that they waited | The node checked only the source | It uses the monitors' predicate | `MoveWaitsForALeasedDestination` |

**Cost.** The first two need feature version 3. A slot that cannot switch back stays unavailable like that of any node that is down.
