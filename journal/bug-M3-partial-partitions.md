# M3: partial partitions marked healthy nodes down

**Found by** an independent model-run test of request histories.

**Symptom.** One cut link to the leader rebuilt a healthy node. A leader that reached no node marked all of them down. Two nodes that
could not connect to their peers got up to 22 healthy ones marked down.

**Cause.** Heartbeats had one path. Reporters in two racks were believed, however many peers they reported.

**Fix.** A process that cannot reach the leader, while a follower still names it after an election timeout, sends its requests through that
follower. Forwarding only heartbeats would have been less code, but the node could then not register after a restart. A leader resigns when
over three quarters of its heartbeats are forwarded.

The isolation detector blames a failed link on the end with more failed links. A node that cannot reach a suspect pings all of its peers
once, and a report from under half of the racks waits 10 s for that result. A node that only fails to connect is not marked down: it
serves the gateways, and an overloaded node looks the same.

**Tests.** `LeaderPartitionTest` and `IsolationDetectorTest.IgnoresTwoNodesThatReachNoPeer`, which failed before.

**Cost.** Forwarding is a new method, so it needs feature version 3. A node that only a few racks cannot reach is marked down 8 s later.
