# A status that equals the disks

## The problem

An operator's trial of release 0.1 found five wrong answers.

| Input | The status said | Cause |
|---|---|---|
| Two full file systems, then more writes | 12 pieces, no backlog | An owner derived its backlog from its index. A full disk also refuses the record, so nothing in the index was missing, and anti-entropy ignored the failed pull. |
| A full cluster, or no gateway | "Reads and writes are available" | The headline followed the available pieces alone. An idle gateway sent nothing, so the leader could not tell it from a dead one. |
| Unequal racks, or a quota above the file system | 8/12 of the quotas as usable | The figure ignored the placement, the reserve and the file system. |
| Deletes, or a finished rebalance | The old fill, and its alerts | Only the size of the files was reported. |
| 3,000 lost objects | 1,000 names | A bound on the report, without a total. |

## Why the simulator and the audit missed them

The simulator had full disks, but it checked the map against the disks only after every fault had ended, and never read
the status. The audit checks what clients get, and reads the status only to wait for health. Neither filled a cluster,
had unequal nodes, stopped every gateway or lost more than one object.

`status_checker.cc` now compares the status with the stores at each seed's quiet points, in both directions: a counted
piece must exist, and a complete owner must be counted. A quarter of the seeds have a further quiet point with up to 4
full file systems, at which the headline is compared with real requests. `status_test.cc` has the directed cases.

Seed 7011289 of commit 5f585f6 reported a complete owner that the status omitted. The checker was wrong. It assumed that no
piece arrives 15 s after the last request, but a full node had compacted its segments and stored its missing piece after 16.3 s.
The comparison ran 0.24 s later, and the map counted the slot after another 0.08 s. A longer wait would only move that
window. The checker now inspects the stores before and after its 3 heartbeat intervals, and repeats the whole comparison if they
differ. After 8 repetitions it compares regardless, so the repetition skips no comparison.

## Missing records

| Option | Outcome |
|---|---|
| A full node counts as unavailable | Rejected by reading. A full cluster would show 0 pieces while every read works, and the rebalance that relieves it needs 10 available slots to switch. |
| Any failed pull marks the slot | Rejected by reading. Each upload that fails with 507 leaves a staged record on the owners with space, so every full node would lose every group. |
| The mark ends when a neighbor has the same hash | Rejected by reading. Two adjacent full nodes have the same hash. |
| A pull that fails for a version marks the slot, until a pull from a sync quorum succeeds | Chosen. It also covers a pull that fails for any other reason. |

The backlog of such a slot is the difference between the sources' record count and its own. An exact count would walk
every missing record at each retry.

A repair that is merely slow also makes its slot unavailable after 5 s. Under a saturating writer, two nodes at half speed
were thus counted out of about 3 of 8 groups, and leases were refused. We took that for a false alarm, and gave a running repair 30 s.
That was wrong: those nodes [really missed writes](flow-control.md#why-half-speed-nodes-still-missed-writes), and the constant hid it.
With that fault fixed, the one limit of 5 s is back, and `OwnerWithASlowRepairDoesNotCount` holds it.

The limit cannot be zero, because every write is acknowledged before its last two owners have stored it. An owner also needs up to
4.5 s to learn of a write that it has missed. A grant depends on neither delay, because the barrier repairs every piece first.
With two full file systems under 12 local nodes, the status had 12 pieces in all 64 groups 5 s after 150 writes. After 15 s it equalled
what `object locate` found: 10 pieces in 56 groups.

The 5 s run only while a piece is missing, because the writers can deliver it long before a slow repair ends. We suspected that
difference when leases timed out after 28 s, on disks of 3 MB/s that 12 uploaders saturated while racks restarted. It was not the
cause: 2 of 18 requests timed out without the rule, 2 of 9 with it, and 3 of 9 with a limit of 30 s. No upload failed.

## Usable capacity

Keys spread evenly over the groups, so each slot grows at the same rate. The usable capacity is the live bytes, plus the
growth per slot that fills the first node. Writes continue with 10 pieces until a third owner of a group is full, but
those stripes can never return to 12, so that space is not shown as usable. An ideal placement was rejected as the basis,
because it would show the space of a new rack before a rebalance makes it writable.

A quota above the size of the file system is reduced at the start, because the placement and the segment size follow it.
Nodes on one file system each see all of its free space, so they report an id of it, and the leader counts it once.

The planner's limit of 90% used piece bytes per slot. Small objects take up to 3.8 times that, so it now uses live bytes.

The sizes are taken from heartbeats and are not committed. After a change of the leader, a node that is down counts with
its quota and its last committed used bytes.

## Gateways

Each gateway thread now sends its report every second, also without requests. That is the rate that a loaded cluster
already had. The loss of one of several gateways is no health code: the cluster does not know how many there should be.
