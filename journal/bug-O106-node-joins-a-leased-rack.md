# O106: a node that joins a leased rack gets slots and counts as available

**Found by** a model-run tester of the operator's tools, on 0.4.0, without a fault. A rack was leased while it was commissioned. Its second node registered and got slots, two more racks got leases, and 9 pieces remained.

**Cause.** A rack's lease is stored only on the nodes that it had at the request.

**Fix.** From feature version 5, a node without slots that registers in a rack with a granted rack lease gets a copy of it, for a whole term (`inherit_rack_lease`). Admission, moves, the rebuild timers, `extend` and `release` then need no rule of their own.

A second tester found that a roll never released such a copy of its own lease, which held the rack's monitor and so the next wave. A wave now extends and releases the nodes that have joined its racks (`test_roll_releases_a_node_that_joins_its_rack`).

**Rejected.** Counting every unleased node of such a rack as unavailable. After a roll has released a rack except for one failed machine, the whole rack would block the next waves.

**Test.** `MaintenanceTest.NodeThatJoinsALeasedRackSharesItsLease`. The tester's script passes.
