# S3: an empty option value consumed the next flag

## Found by

Independent model-run tests of the clients and of the operator's tools.

## Symptom

`key create --description="" --read-only` created an unrestricted key. `maintenance roll --reason="" --dry-run` ran the roll.

## Cause

CLI11 reads `--name=` as `--name`, and takes the next word as its value even if that word is a flag.

## Fix

`--name=` is split into `--name` and an empty word before parsing. An unquoted empty variable had the same effect, so a
separate value that is one of the command's flags is now a usage error.

## Tests

`CommandLineTest.EmptyValueLeavesTheNextFlagInEffect` and `FlagIsNotTakenAsAMissingValue`.

## Cost and rejected options

A value that equals a flag needs the form `--reason=--wait`.
