# U7: four suspected gaps of rolls and leases

## Found by

A model-made comparison of the documents with the promises.

## Symptom

- `--monitor-exec` took no lease for a monitor without nodes on its machine. Reproduced: with 3 monitors, a lease of another
  monitor's rack was granted during the command.
- A default roll lowers `--min-pieces` to 10 beside a failed machine, and an explicit 11 does not.
- A request that is killed between its confirmation and the reply leaves a lease.
- One failure among exactly 10 barrier owners refuses writes.

## Cause

Leases are stored per node, so nothing recorded the turn of such a monitor.

## Fix

The roll renews a reservation of the monitor on the leader. Checks, requests, barriers and the dashboard count that monitor
as unavailable, and a second roll waits. For 2 s after an election, a new leader begins no lease that leaves exactly a
majority, so that the renewal can arrive.

The other three break no promise, and are unchanged.

- 10 pieces is the promised minimum, each such wave says so, and the explicit flag exists to forbid it. The manual's table
  now states that default.
- No protocol can make a grant and its reply atomic. The lease only withholds slack, expires, and is taken over by a repeated
  request.
- The same failure a moment later, under the granted lease, refuses writes too. The grant warns of that, and the pending
  lease is withdrawn once the failure is detected.

## Tests

`test_leases_and_rolls_count_the_monitor_of_a_running_command`, `test_killed_roll_keeps_its_monitor_reserved`,
`test_repeated_roll_takes_over_the_reservation` and `MonitorReservationTest`. The limits of the other three are in
`tests/unit/cli/roll_test.cc`, `test_request_that_is_killed_during_the_barrier_gets_no_lease` and
`MaintenanceTest.BarrierIsRetriedWithoutAFailedOwner`.

## Cost and rejected options

The first reservation ended 5 s after the roll was killed or cut off, although a scheduled reboot could follow. It now lasts
until the monitor has restarted, or for `--node-timeout`, and is a monitor command from feature version 3. A failed roll can
therefore delay another monitor's lease by that timeout. Before version 3, a change of the leader ends a killed roll's reservation.

A repeated roll takes the reservation over. At first it reset the duration, and released the reservation when it met an
obstacle, although the killed roll's reboot was still due. Only a roll that has run its command now ends an inherited reservation.

An independent model-run test of this fix found that the next roll waited for `--node-timeout` unless it happened to begin with the reserved
monitor. It now [begins with that monitor](bug-M18-repeated-roll-releases-machine.md) (`test_roll_begins_with_the_monitor_that_a_failed_roll_has_reserved`, which failed before).

A model-made review noted that the reservation and the roll [ordered a monitor's start times by wall clocks](bug-M25-monitor-rolls-compare-clocks.md).
