# M5: `replace-disk` skipped the copy, reported a false success, and queued behind a roll

## Found by

An independent model-run test of maintenance.

## Symptom

- For a node with any lease, or just after a leader change, it erased a readable disk without a copy.
- It exited with status 0 for a dead disk, if an earlier swap had been interrupted or the new disk died during the copy back.
- The swap of a slow disk waited behind a roll that waited for that disk.

## Cause

Any lease counted as a swap that had begun, and a missing heartbeat as a failed disk. The marker of the copy back never
expired, and nothing checked the node at the end. The queue counted the lease of an unavailable node as a delay of earlier
requests.

## Fix

The command waits for the end of another lease, and until the node has a heartbeat or is marked down. It also fails if an
`undrain` ends the copy, after which it used to erase the disk. The marker applies only to a node that is up, and for 24
hours once the copy has ended. Exit status 0 needs a node that has caught up. The queue ignores slots that are unavailable
anyway.

A test of this fix found that a repeated command still skipped the rest of the copy if the draining node was briefly down. It
now waits until that node is out, which `test_repeated_swap_continues_the_copy_of_a_stalled_node` checks.

## Tests

`test_swap_of_a_leased_node_still_copies_its_disk`, `test_new_disk_that_fails_during_the_copy_back_is_replaced_again` and
`MaintenanceTest.NodeThatIsCatchingUpPassesTheRequestThatWaitsForIt`.

## Cost and rejected options

Dropping the marker as soon as no move remains would make the advised repetition of an interrupted command erase the new
disk. So an old marker asks for `--resume` or `--restart`.
