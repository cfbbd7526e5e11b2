# O112: nodes stay down if their address appears over 3 minutes after the boot

**Open. Found by** a model-run tester of the package, on 0.4.0, in a virtual machine whose link came up after 240 s: 2 of 2 boots, and 0 of 1 with 100 s.

**Cause.** A node exits if it cannot bind its address. Ten exits use up `StartLimitBurst`, which exists so that a node with a failing disk stays down.

**Not built.** The node should wait for its address after it has checked its directories, and log why. `IP_FREEBIND` would hide a mistyped address. `test_unsafe_mounts.py` takes the failed bind as proof that a mount was accepted, and needs another.

**Test.** `test_node_waits_for_its_address` is the expected failure.

## Leads of the same tester, not reproduced

- `maintenance extend --rack` extends nothing once one node's lease has ended.
- Rolls that wait for a long switch delayed an urgent request by 5 to 6 s; several might starve it.
- A failed extension during a monitor's step ends its command halfway (`run_monitor_command`).
- A resumed wave whose command has succeeded takes no new lease after its old one has expired.
