# H2: `replace-disk` failed after a copy of over 30 s

## Found by

An independent model-run test of maintenance.

## Symptom

After the copy, the command exited with "no monitor majority within --timeout 30s", and left the node drained.

## Cause

`prepare_roll` fetched the map with the deadline that was set at the start of the process. Every test copied its disk in a
second.

## Fix

It fetches the map through `LongOperation`, which gives each call its own deadline. It also runs before the copy, so that a
bad flag is reported at once. No other user of `LongOperation` makes a call with the old deadline after a wait.

## Tests

`test_swap_continues_after_a_copy_that_outlasts_the_default_timeout`.
