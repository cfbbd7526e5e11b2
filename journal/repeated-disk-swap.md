# Repeating `node replace-disk`

## Problem

Every command is meant to be safe to repeat, but this one began another swap once it had finished. With `--exec`, a repeated script erased the new disk.

| Option | Outcome (by reading) |
|---|---|
| Keep the finished state in the state directory | Misses a repetition from another admin machine |
| Require the old disk's id as an argument | Exact, but breaks every script |
| Never swap a replaced disk without a flag | A planned swap years later would succeed without an effect |
| The monitors' `DISK_REPLACED` event, for 30 days | Chosen. It needs no new state, so it works at feature version 3 |

A node that is down after such an event may only be rebooting, so the command fails and names `--restart`. A declaration of its loss or a later drain shows a new
intention. The drain also identifies a second swap that was interrupted during its copy, before it had saved any progress.

`test_finished_swap_is_repeated_only_with_restart` fails on 4c48f4f.
