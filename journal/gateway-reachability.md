# Leases and readiness ignored the links between gateways and nodes

## The faults

| Input | Result in 0.3.0 |
|---|---|
| All gateways' packets to one node are dropped. The node reaches its peers and the monitors | A lease for two other racks was granted, PUTs got 503, and the status said that writes were available |
| One gateway is cut off from all nodes | `/health/ready` stayed 200, so HAProxy sent it half of the requests |

Every proof of a node's health came from the node or from its peers. The simulator cut such links, but its checkers exempt a gateway with a partition.

## What an unreachable node is

All verdicts in the tables are reasoned; only the chosen options were built.

| Option | Verdict |
|---|---|
| Mark it down, like an isolated node | It would be rebuilt, which repairs nothing. One broken gateway could take nodes from all others |
| A flag in the map | Each flap costs an epoch, and one flag cannot say which gateway is affected |
| The union of all gateways' reports, on the leader | Refuses a safe lease if two gateways miss different nodes of a group. Used only for the suggested subset and the queue's reservations, where caution is harmless |
| A majority of the gateways | The clients of the others get 503 |
| The minimum must hold for each serving gateway | Chosen. It admits leases and switches, and gives the status its counts |

A broken gateway would then block all maintenance. So one concept answers both faults: a gateway is ignored exactly if it is not ready.

## Readiness

"Unready if any group is unreadable" removes every gateway when five nodes of one group fail. "Unready if no group is readable" keeps a gateway that misses half
of 50 racks, or that cannot write. The map cannot say whose fault it is, because it is stale without a monitor majority. So the gateway applies only the second rule by itself,
and the leader excludes a gateway that at least half of the gateways outrank. Comparing with the best one instead could leave 1 of 100 gateways.

HAProxy moves no open connection, so a gateway that is not ready also closes each connection after its next response. The first version lacked that.

## The pings

| Option | Pings per second with 1,000 nodes and 100 gateways (computed) | Verdict |
|---|---|---|
| None; use the clients' requests | 0 | An idle gateway knows nothing |
| Every node once per second | 100,000 | Grows with the product of the counts |
| A rotation of at most 128 per gateway; all nodes when a reply is late, or when a lease or check asks | 12,800, and 100,000 once per request | Chosen |

The rotation takes 8 s on 1,000 nodes. It bounds only how late an idle cluster's status is: a node that leaves a client's call unanswered is pinged at once, and no lease relies on the rotation.
The pings use the relay threads' connections, so they open none that a busy gateway lacks. The leader gets two reports per gateway and second.

- A ping is padded, because a path with a wrong MTU loses only large packets. The first version padded only the request, to 1,600 bytes. In an independent model-run test, a gateway that received no large packet
  was ready half of the time, and a loss above 4,000 bytes passed the probe. The node now returns the padding, which has 9,216 bytes except in the rotation.
- A late ping alone does not make a node unreachable; the connection must be silent too. Otherwise a saturated link would remove its gateway.
- The leader believes a report only of a node whose heartbeats have been steady for 4 s. A node that is frozen or has just returned only delays a request.
- A refusal waits for the probe too. The first version refused for 3 s on the last report of a gateway that had been stopped, as the refusal itself advises.
- The probe precedes the pending state, like the write probe. A second probe before the grant would lengthen every barrier by up to 0.75 s, so the grant uses the running reports.

## Costs

A request waits for the probe beside the write probe, and `maintenance check` now waits for it too, usually up to 0.5 s. A new leader grants nothing for 3 s, and a gateway that has just died delays a request by up to 3 s.

## Requests during an election

An election takes up to 1.2 s, so with the 3 s a request can need over 4 s. The command kept a quarter of its timeout, at most 2 s, for the reply, and `--timeout 5s` was then usually refused.
It now keeps a twentieth, between 250 ms and 2 s, and never more than a quarter. A refusal that takes longer than that to arrive is reported as an unknown outcome.
`LeaseDuringElectionTest` covers it. A node failure in the same seconds was [M38](bug-M38-short-lease-timeout-during-an-election.md).

## Not covered

A gateway that cannot reach the leader, even through another monitor, is unknown to it. It cannot write anyway.

## Tests

`UnreachableNodeTest`, `GatewayReadinessTest` and `test_gateway_links.py`. `tools/remove_rules.py` has the rules `gateway-*`.
`CatchUpPacingTest` assumed that the gateway had no open connection before its partition; its set-up now resets them.
`test_grant_repairs_recent_ten_piece_writes` relied on the unsafe grant; it now kills its gateway before the request instead of after it.
`test_pieces_missed_by_running_nodes_are_repaired` kills its gateway before it expects 12 available pieces.
