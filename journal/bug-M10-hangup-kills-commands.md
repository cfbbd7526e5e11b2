# M10: a closed terminal ended the commands of a wave

## Found by

An independent model-run test of maintenance.

## Symptom

The rack of the wave stayed stopped.

## Cause

The shell and the kernel each send SIGHUP, and a second signal ends the running commands.

## Fix

SIGHUP counts only as the first signal.

## Tests

`test_repeated_hangup_lets_the_wave_finish`.
