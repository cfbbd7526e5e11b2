# A lease counted a node to which a gateway could open no connection

**Found by** a model-made reading of the [pings](gateway-reachability.md), and then shown in the simulator.

**Symptom.** A stateful firewall dropped a gateway's new connections to one node. A lease of two other racks was granted, although a gateway thread without a connection to that node then has only 9 owners.

**Cause.** The pings use the relay threads' connections, which were open.

**Fix.** A probe also opens a TCP connection to each node, and closes it at once. Until that succeeds the node is unconfirmed, and after 2.5 s of failures it is unreachable, like a node that answers no ping.
The gateway repeats the attempt until it succeeds. No message changes.

The first version also counted such a node for the gateway's readiness. A model-run reviewer then made all gateways unready with one `maintenance check`, although they served every request,
and the leader ignored them for leases. `GatewaysThatCanOpenNoConnectionStayReadyAndRefuseALease` covers that.

**Tests.** `UnreachableNodeTest.FirewallThatBlocksOnlyNewConnectionsRefusesALease` failed before. `RepeatedChecksOpenOneConnectionPerGatewayAndNode` bounds the cost.

**Cost, counted.** One connection without a handshake per gateway and node for a lease request or check, and at most one in 10 s. The gateway's main thread opens it, which serves no client.

**Limits.** A rule that is added within 10 s after a probe is found only by a later one. Without a lease request or check, the status does not show such a firewall.
After one, it counts those nodes as unavailable, although the open connections may still serve every request.
