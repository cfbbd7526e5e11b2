# One congestion window for the background traffic of a process

## Problem

[H108](bug-H108-collapse-at-a-limited-packet-rate.md): on a network with four times the packet rate that a cluster needs, any large fault began a lasting collapse.
The work after a fault is finite. A restart of 60 simulated nodes takes about 120,000 packets, or 15 s of that network. But timeouts discarded it faster than it finished.

## Decision

`src/rpc/congestion_window.h` has the rule: bound the exchanges in flight, shrink the bound when they are late, and let timeouts grow with the measured delay.

- **The unit is a batch of calls to one peer, not a call.** Packets follow peers. While a peer waits for its turn, its calls gather, so a slower network gets fewer packets per call.
- **A dead peer leaves the window after 100 ms** plus four times the delay. It is no sign of congestion while others reply.
- **One late exchange in three keeps the size stable.** Halving at each late one would let a single slow disk throttle a catch-up.
- **The delay falls with one fast reply, and rises over several slow ones.** It is zero below 25 ms, so a healthy cluster has its old timeouts.
- **Clients' requests, heartbeats and the digest exchange do not wait in the window.** Their number does not grow with the delay. Repair data is bounded in bytes, not here.

## Measurements

Simulator, one lossless queue of 8,000 packets/s, 60 nodes with 512 groups that need 2,100, and 2.5 PUTs/s. One run per cell.

| | Until 12 pieces after a rack's partition | After a power loss of all daemons | Healthy nodes marked down |
|---|---|---|---|
| Before | Not in 90 s; the queue had 30 s | Not in 90 s (1,024 groups) | All |
| The window, the map's hedge, and timeouts that were fixed when a call began | 5.8 s | 80 s | All, twice, in the restart |
| Also: probes and gateway pings measure the delay and slow down with it, and timeouts grow while a call waits | 3.6 s | 37 s, with a queue of about 200 ms | None |

The second row passed all three scripts on real processes, so without the simulator we would have stopped there. Its window learned of the delay only from its own exchanges, four round trips late,
and 42,000 summaries timed out within 3 s.

The cost on a network without a limit: 240 simulated nodes, 1,024 groups, 50 PUTs/s. Means of 6 seeds, in ms. Heartbeats quantize most rows, in steps of 250 to 500 ms.

| | Before | After |
|---|---|---|
| Activation | 1,109 | 1,109 |
| A partitioned rack is marked down | 2,975 | 2,975 |
| That rack has caught up | 791 | 541 |
| A node that only its peers cannot reach is marked down | 7,101 | 7,181 |
| A rack's lease | 860 | 826 |
| The leased rack has restarted and caught up | 110 | 113 |
| Restart of all daemons | 815 | 831 |

A burst to 240 peers takes four round trips instead of one. A node whose every round trip exceeds 250 ms has 4 exchanges in flight, even if the cause is distance and not load.
A frozen map source is replaced one round trip later.

## Rejected without a measurement

- **A semaphore per kind of work,** which the tester tried. It does not shrink, frozen peers hold its permits, and it splits the calls that could share a packet.
- **A fixed silence before a second map source.** 2 s delays every fenced write behind a frozen monitor, and less is too little on a slow network.
- **A longer backoff of failed passes.** It would delay each catch-up that waits for a starting peer. The window already bounds their rate.

## On separate machines

The question, which one machine cannot answer: do 1,020 nodes on 51 machines become writable within 60 s, grant a rack's lease, and return from a power loss of all machines under load without an operator?

20 nodes shared each virtual machine of 4 cores, and five of these also ran a monitor. There were 16,384 groups, and 6 gateways with 9,000 requests/s of the archive mix.
The network was a tunnel on the same cores, and the runs had different hosts, whose speeds vary by a factor of 2. One run per column.

| | 0.4.0 | The window | Also fewer pings to suspects |
|---|---|---|---|
| Writable after the activation | Not in 6 minutes | 7.3 s | 2.9 s |
| A rack's lease under load | | About 2 s | 1.6 s |
| 12 pieces everywhere after the power loss | | 195 s; all but one machine within 113 s | About 50 s |
| Wrong, stale or missing objects | | 0 | 0 |
| Stolen cores during the return: median machine, worst | | 0.3, 1.2 | 0.4, 1.7 |

In the first run, two slow machines sent about 80,000 segments/s for minutes, against 12,000 before the fault, and their nodes kept being marked down. That raised a second question: do the pings to suspected nodes keep a slow machine saturated?
A window per sender does not protect one receiver. Each of 1,020 nodes pinged each suspect every second, and then all of its peers, which completed a mesh of a million connections.
Now about 128 nodes ping a suspect per second, in rotation, and the check of all peers begins with a sample of 128. With 240 simulated nodes, an unreachable node is then marked down after 7,217 ms.

The second run had no such machine. **That fits the guess and does not prove it:** the first run counted no calls by method, and the second one, whose build also logged such counts, had few pings.

What remains, from those counts:

- The return took about 17 million `GetSummary` calls, where 2.2 million suffice. A pass that lacks sources asks all 11 owners again, and the nodes registered over half a minute.
- The monitors, which shared their cores with 20 nodes, changed their leader several times during the return, and 22 running nodes were marked down once.
- In the simulator, an activation with 820 shards per node on 8,000 packets/s took 47 to 70 s or more in 4 seeds. It marked no node down, and the queue stayed near 400 ms or below.
