# Leases and rolls that were called safe, and were not

## The faults

| Input | Result |
|---|---|
| A roll whose command returns at once and stops the node 10 s later | Exit status 0 after 9 s; then 6 of 36 nodes up |
| A lease on a node that shares its IP address with the third of three running monitors | Granted; no quorum after the reboot |
| A file system that turns read-only while idle, then two leases | Granted; every PUT failed |
| A partition of three racks ends | 2 to 21 healthy nodes of the majority were down for 10 s |

## Why the simulator and the audit missed them

- Both give every process its own address, and their operators stop exactly what they leased, before the command
  returns. `tests/cluster/test_machines.py` now has delayed reboots and shared addresses, and the map checker
  counts the monitors on leased machines.
- The simulator failed writes only at random and under a workload, so a client's write found the fault first. The
  simulated disk now also refuses new files, and `write_probe_test.cc` injects seven faults into an idle cluster.
- All simulated links heal at the same instant, whereas TCP connections recover one by one, after their own backoff.
  `partition_recovery_test.cc` heals the links to the monitors 7 s before those to the peers. No check counted a node
  that was marked down without a fault.

## Machines

| Option | Verdict |
|---|---|
| A warning, as before | It was printed only with the flag that the failing command lacked. |
| A machine id from `/etc/machine-id` | It sees through several addresses, but makes a local cluster one machine, and the previous release does not report it. |
| The IP address, resolved by the leader | An old `roll` would release only the nodes that it named, and leave the others leased. |
| The IP address, resolved by the command; the leader counts monitors | Chosen. It also works against old monitors. |

## Write probes

The first plan was to probe during the barrier. But a pending lease already stops its nodes from counting, so writes
would fail until the withdrawal. The probe therefore precedes the pending state: the heartbeat's response asks for it,
and the next heartbeat carries its age, which needs no common clock.

A separate probe file alone misses faults of the open segment, such as a file size limit. A log record alone misses
a directory without inodes until the next segment. A requested probe does both. It shares the log's group commit and
does not sync the file, so a lease adds no sync to a busy node. The periodic probe writes no log record, which would
grow an idle log forever, unless the file probe hangs: then the record lets the store's one stall rule decide.

Two more holes appeared on the way. A grant did not notice a disk that had filled during the barrier, and a barrier was
repeated with 10 owners for a request that had asked for 11.

## After a failed command

`ssh HOST reboot` exits with 255 while the machine goes down. A roll that simply skipped failures would reboot every
rack within seconds. So a failed node stays leased for `--settle-time`, and two waves without a success end the roll.

With one piece per rack, a machine that stays down blocks every other rack at 11 pieces. Waiting for its rebuild takes
days with 16 TB disks. The spare piece exists for exactly one such failure, so the roll continues at 10 and says so;
an explicit `--min-pieces 11` keeps the stricter rule.

## The end of a partition

The returning nodes reached the leader before their peers, and reported all peers as unreachable. Those of three racks
outvoted the majority, which reported nothing because it does not probe nodes that are down. Clearing the reports on the
node does not help: its connections really are broken for up to 8.5 s, the sum of the ping, connect and backoff limits.
The leader now starts no suspicion by or of a node for 10 s after its heartbeats resume. The price is that a node which
returns to the leader but not to its peers is marked down 10 s later than before.
