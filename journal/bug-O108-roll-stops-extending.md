# O108: a roll waits for its commands without extending their leases

**Found by** a model-run tester of the operator's tools, on 0.4.0.

**How it showed.** After one signal, or with `--timeout`, a call during a stall of the monitors fails. The lease then expired while the roll and its command ran, and further leases left 9 pieces.

**Cause.** The loop that awaits the commands after an error polled only them.

**Fix.** It also extends the leases, and the roll says why it waits.

**Test.** `test_roll_extends_the_lease_of_its_command_after_a_failed_call`. On 0.4.0 it already fails at the missing message; the tester's script shows the expiry there, and passes now.
