# M18: a repeated roll released a monitor's machine whose reboot was scheduled

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `--monitor-exec` scheduled a reboot, and the roll was killed. Its repetition waited beside a failed node, ended at `--timeout`, and released
the machine's lease. Another rack then got a lease, and the reboot left 9 pieces.

**Cause.** A roll that gives up a request releases the leases of the nodes that have no saved progress, and a monitor's step saves none before its command.
The roll also released the machine whenever the monitor's reservation was refused.

**Fix.** A run remembers the leases that it has inherited. Only a step that has run its command releases them. We rejected a new field in the
saved state, because a roll that release 0.2.0 began lacks it.

We found two more mistakes in that loop, and fixed them.

- After a change of the command, the roll began with another monitor, whose lease its own old one blocked. Putting the leased machine first was not enough:
  for 5 s its reservation is refused, and the roll then tried another monitor. It now reads the reserved monitor from the status, and tries no other.
- Each lease request restarted the timer of `--timeout`. While another roll had the reservation, the roll of a monitor with nodes on its machine
  therefore never timed out. The first test below ran for 10 minutes with `--timeout=3s`.

The tester also suspected that a monitor's step takes the spare piece of a failed node without the warning that a wave prints. It did, and now warns too
(`test_monitor_step_warns_if_it_leaves_no_spare_piece`, which failed before).

**Tests.** `test_repeated_roll_keeps_the_lease_of_a_machine_that_may_reboot` and `test_repeated_roll_begins_with_the_machine_that_it_has_leased`
failed without the fixes.

**Cost.** If a roll is killed between a grant and its command, and its repetition gives up, that lease remains until it expires or is released. The roll names it.
