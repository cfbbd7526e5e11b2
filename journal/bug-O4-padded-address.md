# O4: a zero-padded address selected another machine

## Found by

An independent model-run test of the operator's tools.

## Symptom

`127.1.010.001` in a hosts file leased 127.1.8.1.

## Cause

`getaddrinfo` reads a leading zero as octal, and also accepts hexadecimal and shortened addresses.

## Fix

A numeric host that is not four plain decimal numbers is a usage error, as it is for `--listen`.

## Tests

`test_lease_covers_each_selected_machine_or_is_refused`.

## Cost and rejected options

We did not read such an address as decimal, because `ssh` and `ping` would read the same line as another machine.
