# Power loss and a partition on separate machines

## Setup

240 nodes in 12 racks on 25 virtual machines: 10 nodes per 4-core machine, and one node alone on a 1-core
machine. 5 monitors shared the machines of 5 racks. The gateway and the clients had an 8-core machine. The
network was tunnelled, with round trips of 3 ms or more, and every internal connection used TLS. A power loss
killed the processes without closing their connections, and dropped the unsynced writes. The cluster held
2 million small objects.

## A cold start did not converge

After a restart of all machines, nodes were still being marked down and up 100 s later, and one machine's
nodes never caught up. The first guess was the isolation detector, which had marked over 20 healthy nodes
down. Stack samples showed the cause instead: every busy node was in elliptic-curve arithmetic.

The machines' OpenSSL configuration preferred P-384: 659 key agreements per second, against 17,249 for
X25519. A start needs about 480 handshakes per node. They outlasted their timeout and were repeated, so the
work never shrank. Loopback connections have no TLS and the simulator has no CPU cost, so neither could show it.

The daemons now choose X25519 themselves. The same restart then reached 12 pieces everywhere in 8 s (one run).
The feedback loop itself remains: handshakes have no admission limit, and a timeout discards their work. A much
larger cluster or much slower machines could meet it again.

## Result

One run at commit 6eb9061, measured. For 105 s, `s3load` sent 500 requests/s of the demo workload, and the
fault suite's recorder ran 12 clients through that gateway and through one in the leader's rack.

| Time | Fault | Failed requests |
|---|---|---|
| 4 to 24 s | The leader's rack is cut off | Only through the gateway inside the rack |
| 40 to 46 s | Power loss of one node | None |
| 54 to 64 s | Power loss of a rack with a monitor | None |
| 75 to 80 s | Power loss of every node and monitor | 503 until about 3 s after the processes were started, and waits of up to 8.2 s. One client timed out on the gateway that had lost power |

The cluster reopened without an operator. `s3load` saw no wrong or stale response in 52,500 requests, and read
all 15,646 keys back. The recorder's 38,158 operations, with 11,723 acknowledged writes, were linearizable.
Nothing was rebuilt, and the audit of 24.2 million records passed.
