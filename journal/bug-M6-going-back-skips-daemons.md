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

A roll that release 0.2.0 began needs `--resume` to continue with this one.

## The older monitor on an empty directory

It kept running outside the quorum, and only the leader's log named the cause. Release 0.2.0 logs no refused handshake, but it exits on a committed entry that it
cannot decode, with `upgrade this monitor`. The leader now asks each monitor outside the quorum for its version over a second client, and sends an older one
such an entry. The message and the entry have term 0: a monitor that has ever seen a term ignores it, and any leader replaces the entry if it reaches the disk.

| Rejected by reading | Why |
|---|---|
| Replicate the real log to it | Its replies are refused, so the leader never finds the matching position. Accepting them would give it a vote |
| Send it the real snapshot, whose feature version it refuses | It would store the snapshot without the founding id, and be refused as a second group after its upgrade. It would also let a group on empty directories overwrite a real log |

`test_outdated_monitor_on_an_empty_directory_exits` was the expected failure. The leader sends one more request per second to each monitor outside the quorum.

## The check from release 0.2.0

The first script named the versions 0.1.0 and 0.2.0. Adapted to 0.2.0 and this release, it interrupted the upgrade after 5 monitors and 4 nodes. The roll of the
older package began again, and left no daemon of this release (one run). In CI, `test_previous_release_does_not_resume_the_roll_of_this_one` replaces it, and
`test_upgrade_under_load_with_one_downgrade` covers the daemons' way back.
