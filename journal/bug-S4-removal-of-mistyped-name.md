# S4: the removal of a mistyped name succeeded

## Found by

An independent model-run test of the operator's tools.

## Symptom

`key revoke`, `node remove` and `monitor remove` exited with status 0 for any unknown name.

## Cause

The monitors accept an unknown name, so that a request can be repeated after a lost reply.

## Fix

Before it sends the request, the command requires that the name exists or was removed. Removed nodes stay in the map, and
keys and monitors are found in the event history. This also works with monitors of release 0.2.

## Tests

`test_removal_fails_for_a_mistyped_name_and_can_be_repeated`.

## Cost and rejected options

A repetition fails once the event has left the history, which keeps 500 per code. Permanent tombstones would need a new
format.
