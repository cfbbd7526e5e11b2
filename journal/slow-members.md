# Members that are slow but alive

## Problem

Failure detection knew only "up" and "down". We gave one or two members of 12 nodes and 5 monitors one of three faults: syncs of 3 s, 300 ms of
link delay each way, or pauses of 250 ms every 500 ms. The load was open-loop, with 300 reads and 100 writes of 16 KiB per second and no cache.
All figures are measured in the simulator's virtual time, with one seed. A healthy cluster has a p99 of 1.4 ms for reads and 4.8 ms for writes.

| Fault | Before | Cause | Change | After |
|---|---|---|---|---|
| One distant node | Read p99 16 ms | Its replies kept arriving, so it was never "silent". Most reads were hedged, which raised the hedge delay to its cap | Reads avoid a node with late replies | 1.4 ms |
| Two distant nodes | Read p99 391 ms | The budget of one hedge per round ran out | The same | 1.4 ms |
| One or two pausing nodes | Read p99 4.1 and 4.7 ms | Each pause was discovered anew | The same | 1.4 ms |
| A distant or pausing home of read copies | Read p99 151 and 21 ms; 2.7 when healthy | Each read waited for its home until a limit | The same, for homes | 3.0 and 3.3 ms |
| Two nodes with slow syncs | Write p99 7.5 ms | Their peers pulled back the versions that they had freed, each with a commit | Those pulls skip such a version | 5.4 ms |
| A distant monitor, with read copies | About 1% of the reads waited 25 ms | They expected its feed | A feed with 8 pending polls counts as failed | Read p99 2.7 ms |
| A distant node, 2,000 writes/s of 4 KiB | Write p99 1,408 ms | The bytes in transit filled its window, so writers waited. The window then shrank to 250 ms of completions, below the round trip | No pacing for an owner at 85% of its peers' rate | 8.1 ms; 7.4 when healthy |
| Slow syncs, 150 writes/s | Write p99 1,301 ms | The same | The same, and an open loop ends the pacing after 4 latencies instead of 1.5 s | 6.1 ms |
| Slow syncs, and a lease of another rack | Granted after 12.2 s, of a timeout of 15 s | The grant waited for every barrier owner | It needs only `--min-pieces` of them | 2.8 s |
| Two nodes with slow syncs, and a lease | Refused | The pacing had ended in missed writes | No pacing, as above | Granted after 10.1 s |
| A distant leader | It stayed, and a lease took 6.3 s | | It resigns | 0.45 s |
| Any of them | The status was OK, or `MONITOR_DOWN` | | Each member measures its delays | It names the member and the symptom |

The two changes of the pacing were measured only together. Slow monitors never delayed clients: an announcement already goes to the fastest quorum.

With real processes, we gave the leader and one node each fault for 30 s under a light load, once. Each time the leadership moved, the status named both members
with the right symptom, a lease of another rack took 0.8 to 2.9 s, and none of about 5,000 requests failed.

## Who decides that a member is slow

| Option | Verdict |
|---|---|
| A flag in the map, for every use | It comes seconds late for the p99, costs a map per change, and is wrong for one bad link |
| Only the gateways' observations | They cannot name a symptom, and see nothing of monitors or of an idle cluster |
| **Members measure, and the leader compares; a gateway also compares the replies of each round** | Chosen. Both compare a member with its peers, so a load that slows all of them names none |

A monitor measures its round trip to a majority, not to the leader. Otherwise every leader of monitors in three distant sites would look slow, and resign.
A slow monitor campaigns late, so the leadership moves once. A directed transfer would save the election's second without a leader, which no client waits for.

## Closed loops

Writers that wait for their responses still stalled: with 20 of them and syncs of 3 s, no write ended for seconds at a time, and with 128 and a distant
node, the rate fell from 3,040/s to between 335 and 2,944/s. They look like the saturating ingest for which the pacing exists. In a steady state, an owner with a high latency cannot
be told from one with a low rate, because both obey Little's law. Only the start differs: a fault is a step in the latency.

| Evidence that ends the pacing | Fault |
|---|---|
| Only the step | One stall of a node at half speed would leave it out for good, since its backlog never ends |
| Only the leader's verdict | It takes up to 10 s, and a saturated disk has long syncs too |
| **The step for 15 s, and then only together with the verdict** | Chosen. In five closed loops, the rate stayed within 14% of the healthy one, and no write took over 55 ms |

## The barrier

The first plan was to repeat the barrier without the late owner. That fences every group again, and leaves writes no slack while it lasts.
No repetition is needed: an owner that has finished has a piece of every earlier stripe, and a write during the barrier is on 10 barrier owners, none of which is
leased. The late owner may be one of those 10, so it must still send heartbeats.

## Wrong guesses

- The reply to a probe first counted toward its read. A node with slow syncs answers reads at once with an outdated version, so those reads needed a second round.
- A leader first resigned on its own first slow report. When all monitors became distant at once, that report preceded the others. It now waits for 7 s.
- We feared that avoiding a busy hard disk would multiply seeks. On 12 modelled disks without a page cache, at 42% to over 100% utilization, seeks per range changed by under 1%.
- One stall first kept a node avoided for up to 10 s, which cost a recovered home its reads. A prompt reply now ends that, unless the node has stalled again.
- Reads and writes first shared a node's deadline, so its prompt reads hid its overdue writes for about 9 s.
- We expected long commits to mark only a faulty disk. A disk at half speed under a saturating ingest also has them, and is now named too, although it misses no write.
  Any limit on the size of the batch would also have hidden a faulty disk under load.

## Limits

- With two slow owners in a group and a third one leased, its writes need a slow owner: 0.25 to 9 s in these runs. The lease is safe, so it is granted with a warning.
- Under a saturating closed loop, writers still slow down to an owner that has gradually fallen behind, and completes a quarter of what its peers do ([M13](bug-M13-slower-nodes-miss-writes.md)).
- A lease with `--min-pieces 11` and one piece per rack needs the slow owner. With syncs of 3 s, it took 16 s.
