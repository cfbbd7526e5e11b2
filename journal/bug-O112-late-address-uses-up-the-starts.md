# O112: nodes stayed down if their address appeared over 3 minutes after the boot

**Found by** a model-run tester of the package, on 0.4.0, in a virtual machine whose link came up after 240 s: 2 of 2 boots, and 0 of 1 with 100 s.

**Cause.** A node exited if it could not bind its address. Ten exits use up `StartLimitBurst`, which exists so that a node with a failing disk stays down. Monitors and gateways have no such limit.

**Fix.** A node waits until it can bind the hosts of its two listeners, and logs why every minute. `IP_FREEBIND` would have hidden a mistyped address.

**Test.** `test_node_waits_for_its_address`. `test_unsafe_mounts.py` relied on the failed bind, and now gives its namespace the address.

**Cost.** A node with a mistyped address stays active for systemd. `node add` refuses such an address.

## Leads of the same tester, not reproduced

- `maintenance extend --rack` extends nothing once one node's lease has ended.
- Rolls that wait for a long switch delayed an urgent request by 5 to 6 s; several might starve it.
- A failed extension during a monitor's step ends its command halfway (`run_monitor_command`).
- A resumed wave whose command has succeeded takes no new lease after its old one has expired.
