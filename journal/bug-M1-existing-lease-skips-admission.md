# M1: an existing lease made a request succeed without its guarantees

## Found by

Independent model-run tests of maintenance.

## Symptom

- `check` said "Safe" at 7 pieces for a running node with an old lease, and a resumed roll stopped that node.
- A request for a node in a roll's wave succeeded, and the roll released the lease seconds later.
- A request for one node of a leased rack got the last seconds of the rack's lease.
- An extension on a restarted leader committed nothing, and the next leader rebuilt the node.
- A repeated `release` ended the lease of a running wave.

## Cause

The leader answered from the existence of a lease. It did not evaluate the present failures, and ignored whose lease it was.
It skipped an extension by its own timer, which starts again when a monitor restarts.

## Fix

- Every selected node that still runs is admitted again, with the write probes and monitor replies of a new request. The
  dashboard uses the same evaluation. No barrier is needed, because a leased node counts toward no write.
- A lease has an owner: the tag of its roll, or else its holder. Another owner's request gets `LEASE_HELD` or queues. Both
  fields were already stored, so no format changes.
- Each request and extension commits the longer of the requested and the remaining duration.
- `release` ends only the caller's leases, unless it has `--force`. A roll and its operator have the same `USER@HOST`, so a
  running roll announces itself with an abstract Unix socket. The leases of a roll that has ended can be released as before.
- A resumed roll treats its own remaining leases outside the wave like machines that failed in this run. Otherwise it would
  wait for itself.

A test of this fix found that a repeated request counted a monitor whose disk had stalled, because nothing had been written
since. Such a request now commits an empty entry, and needs replies that follow it.

## Tests

`ExistingLeaseTest`, `test_only_its_holder_or_force_ends_a_lease` and
`test_resumed_roll_waits_for_nodes_that_failed_after_its_grant`. Two older unit tests expected that a repeated request
changes nothing, and now expect its extension.

## Cost and rejected options

A repeated request commits one epoch. A script that releases a lease as another user, or from another machine, needs
`--force`. Two people who share one account on one machine are one holder.

`extend` was at first never refused, because it also holds back the rebuild of stopped nodes. It only warned, so `extend && reboot` could leave 9 pieces, and a running node stayed
excluded from writes. An unsafe `extend` now extends the stopped nodes, and exits with status 3 for those that run (`test_unsafe_extension_is_refused_for_running_nodes`). Refusing all of it would
rebuild a stopped rack because one of its nodes runs. The extension of a running node now follows the check, which usually takes 0.5 s and at most 8 s.
At first that of a stopped node did too, so a check that timed out extended nothing, which a model-run reviewer showed. Only the reviewer's script covers that order: a test would depend on a timeout of 2 s. A roll still extends its own leases without a check: its commands are already running.

We rejected counting several holders per node, which needs a new map format and would not protect a cluster during its
upgrade. We also rejected a tolerance for quick repetitions, because a restarted leader does not know the age of a lease.
