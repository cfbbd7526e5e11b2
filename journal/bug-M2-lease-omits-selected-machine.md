# M2: a lease covered less than was selected, and a roll stopped two monitors

## Found by

Independent model-run tests of maintenance.

## Symptom

- `request --host MONITOR --host NODE` succeeded without counting the monitor.
- A node that stalled during the request for its machine got no lease, and was rebuilt while the machine was stopped.
- After one failed probe, `--monitor-exec` did not wait for the restart, and two monitors rebooted together.

## Cause

The command reduced hosts to the nodes that were up at that moment. The roll used one empty value both for an unknown start
time and for a restart that is not awaited.

## Fix

A host with a monitor that the lease would not cover is a usage error that names the rack. A machine's lease includes all its
nodes that are not out. Without a first probe, the roll accepts only a start time after the beginning of the command, or one
that it sees change.

The roll also checked the other monitors only before it queued for a lease. It now checks and probes them again just before
the command.

A node that comes up on a leased machine has no lease of its own. Further requests count it as unavailable, which
`test_node_that_returns_on_a_leased_machine_does_not_count` checks.

## Tests

`test_lease_covers_each_selected_machine_or_is_refused` and `test_roll_awaits_the_restart_of_a_stalled_monitor`.

## Cost and rejected options

The rebuild of a dead disk on a leased machine waits for that lease, as it does under a rack lease. A roll still leaves out
the nodes that are down, because its wave would wait for their return. The comparison of start times used two wall clocks
after a failed probe, until [M25](bug-M25-monitor-rolls-compare-clocks.md).
