# M23: a repeated disk swap erased the new disk, or skipped the copy of the old one

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| If the new disk started while `replace-disk` waited for its lease, the command asked for another swap, or erased that disk with `--exec` | It looked for a new disk only before the wait, and then saved the present disk as the old one | It looks again when it has the lease, and saves the id of the old disk before it waits |
| A run that began during a reboot of the node left a lease. The next run erased the readable disk without a copy | The lease counted as proof that the copy was over | A node that is up with slots on its old disk is drained, unless its command has succeeded. The copy waits for the end of the earlier lease |

My first version released that lease, since no slot moves under it. An independent model-run test of the fix showed that this is unsafe: the earlier command shut the machine
down later, beside two leased racks, which left 9 pieces. The command now lets the lease expire, and prints how to release it sooner.
A cluster without a destination refills by decoding, as before.

That test also found that my first version kept the id of the old disk only in memory, so a run that was interrupted in its wait still led to a second swap.
The id is not saved before the copy: a state of that age would make a run that continues a long copy demand `--resume`.

**Tests.** `test_swap_notices_a_disk_that_is_replaced_while_it_waits_for_its_lease` and
`test_swap_copies_a_disk_that_has_returned_under_the_lease_of_an_earlier_run`. Both failed before.

**Cost.** Such a copy waits for up to `--duration`, and the swap then queues for its lease again.
