# M6: going back skipped the upgraded daemons, and a refused monitor was silent

## Found by

An independent model-run test of the monitors.

## Symptom

After an interrupted upgrade roll, the same roll with the older package restarted only the daemons that had not been
upgraded. A monitor of an older release ran outside the quorum, and no log said why.

## Cause

The saved progress was identified by the command alone. Raft discarded the result of every call.

## Fix

The digest of a roll includes the release and the fingerprint of the cluster secret, because the rolls of a secret rotation
had the same fault. The older release sees another digest, and starts again. The runbook adds `--restart`, for an admin
machine that keeps the newer package. A monitor logs the first refused handshake with each peer.

## Tests

`test_roll_starts_again_for_another_secret` and `test_monitor_with_another_secret_is_named_in_the_log`.

## Cost and rejected options

A roll that release 0.2.0 began needs `--resume` to continue with this one. The older monitor itself cannot be changed, so
the message is in the leader's log.

`test_outdated_monitor_on_an_empty_directory_exits` is the expected failure for that monitor, which keeps running outside the quorum.
