# M33: a node was rebuilt while its machine had a lease

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** A node stalled while a roll leased its machine, and returned. The machine then stayed off for longer than `down_out_timeout`, within its lease, and the node was rebuilt.

**Cause.** A roll [leases no node that is down](bug-M26-leases-omit-returning-nodes.md), and the timers considered only a node's own lease.

**Fix.** If a node without a lease is marked down on a leased machine, it is marked out no sooner than `lease_grace_period` after that lease ends. A node that has been down since before the grant keeps its deadline,
so a roll still does not postpone the rebuild of each dead disk.

The urgent rebuild of groups below 10 pieces was at first not postponed, because the node had no barrier. But two other failures then rebuilt its intact disk after 5 minutes, which `ReturnedNodeIsNotRebuiltUrgently` shows.
That rebuild restores no stripe that the rebuilds of the failed nodes do not, and each lease was admitted without this node. So both deadlines now wait.

**Rejected by reading.** Letting the roll lease the node after its return. That request can be refused, or come after the reboot, and a killed roll sends none.

**Tests.** `LeasedMachineTest`: three cases failed before the fix, and two cover the deadlines that must not move. The finder's script rebuilt 8,750 bytes before, and 0 afterwards.

**Cost.** No format changes. A monitor that starts from a snapshot or a recovery does not know whether the failure preceded the grant, so it postpones a dead disk of a leased machine too.
