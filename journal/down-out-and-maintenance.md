# Down, out and maintenance

## Problem

Nodes stall for 30 s every day, and about 15 are serviced each week. Rebuilding one 16 TB node reads
128 TB, so a rebuild for either cause is the expensive mistake. The opposite mistake is to let
maintenance, failures and moves together take a stripe below the 10 pieces that writes need.

## What other systems do

This restates a survey of these projects' documentation and source, made before the design. The values
are defaults and vary between releases. Nothing in this section was measured.

| System | Silence to down | Down to rebuild | Maintenance | Floor at 8+4 | Expires |
|---|---|---|---|---|---|
| Ceph | 20 s | 10 min; never for a whole rack | `ok-to-stop` query, then a `noout` flag | 9 | No |
| HDFS | 30 s (stale) | about 10 min | Node state, entered once the blocks allow it | 8 | Optionally |
| Ozone | 5 min (stale) | 10 min | Node state; copies pieces until the floor holds | 9 | Optionally |
| YDB | polled each minute | about 1 h | Exclusive lock from a central service | 11 in its strong mode | Yes |
| MinIO | 30 s | never elsewhere | A query that reserves nothing | 8 | No grant exists |

| We take | From | We change |
|---|---|---|
| Liveness and placement are separate bits, and only out moves data. | Ceph, HDFS, Ozone | Down after 3 s and out after 30 min. No request waits for the detector, so a false down is cheap. |
| A lease counts as unavailable from the request on, whether or not the node has stopped, and it expires. | YDB | A rack is one atomic lease. Ceph's and MinIO's queries record nothing, so two operators can both pass. |
| No automatic rebuild of a rack that is down. | Ceph | Ceph needs the whole rack down, so 19 of 20 nodes would be rebuilt. We need more than half, and wait 6 h, not forever. |
| A shorter delay for stripes at more risk. | RAFI (USENIX ATC 2018) | Per group: 5 min at 9 or fewer available pieces. |
| Unplanned failures count against the same budget. | Kubernetes disruption budgets | The budget counts pieces per group, and includes moves. |

The survey found no system in which one committed decision covers failures, leases, moves and the
pieces that degraded writes missed. The last is invisible in the map, which is why a grant needs a
barrier on the nodes. Swift and Garage time their moves or tombstones by clocks; here a piece is
deleted only under a committed map that follows a verified copy.

## Decisions

- **Every monitor runs the timers.** Restarting them on a new leader is safe, but a rolling restart
  of the monitors' racks would then postpone an expiry again and again. Wall-clock times could
  shorten them. So each monitor notes on its monotonic clock when it applied the entry, which is never
  before the commit. In the simulator, a 20 s lease with 20 s of grace and a leader crash in between
  is marked out 40 to 41 s after the grant.
- **A returning rack restarts the short timer.** Its nodes return one by one. With the plain rule,
  once half of them were back after a 2 h outage, the rest would be past 30 min and out at once.
- **A rack is down only with two or more nodes.** Otherwise each failure in a cluster with one node
  per rack would wait 6 h.
- **An overrun lease is rebuilt at expiry plus grace,** not after a further `down_out_timeout`. The
  operator stated the downtime, and status can print one time for the rebuild.
- **A release keeps the grace until the node proves to be running.** A node that was stopped less than
  3 s before the release is still up in the map, so the test is a heartbeat under the releasing epoch.
- **Transient states delay a request instead of refusing it.** During a rebalance some group is nearly
  always switching, so with one rack leased, a second would be refused at random.

## Isolated nodes

At first only heartbeats decided, so a node that reached the leader but none of its peers stayed up in
the map, and a barrier that needed it timed out. Peers now report such a node; see
[disk-faults.md](disk-faults.md).

## Full disks and leases

A full node serves its pieces, so it counted as available. If it was one of a group's last 10, writes failed
until the lease ended. The options, compared by reasoning:

| Option | Outcome |
|---|---|
| Only warn | Scripts and `roll` go on, and clients see the errors. |
| A full node is unavailable | A full cluster could get no lease, and no switch of the rebalance that relieves it. |
| It does not count for a lease, unless the group has fewer than 10 running owners with room anyway | Chosen. |

"Running" includes leased owners: otherwise a second lease would pass because the first has stopped the writes,
and would keep them stopped. The flag is in the map, so that the state machine, the queue and the wave planner
decide alike. It clears only after 10 s without a full report, because a disk at its limit alternates.
