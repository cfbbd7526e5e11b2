# Secrets in monitor backups and logs

## Problem

A backup had every S3 secret key in clear text, and the manual tells operators to keep backups outside the cluster.

| Option | Outcome (by reading) |
|---|---|
| Omit the keys | A backup can be newer than every node's map, and the recovery then continues its map without keys |
| Encrypt the whole file | After a rotation or loss of `cluster.secret`, every backup would be useless |
| A passphrase | A further thing to lose, and scripts must change |
| Encrypt only the keys, as in a node's `map.journal` | Chosen |

If the secret has changed, the recovery gives the backup's map the keys of the nodes. Those are what a recovery without a backup has, and `key revoke` waits for them.
Only if `cluster.secret` is lost on every machine together with all monitors, a backup no longer saves the keys; the objects stay, and `--discard-access-keys` covers that case.

The command encrypts, not the leader, so it also works with a leader of 0.3.0. That release would have read the file as a map without keys, and could have recovered it
silently. The stored state therefore lacks its placement id too, which makes 0.3.0 take only the nodes' addresses
(`test_previous_release_recovers_the_keys_from_a_backup_of_this_one`).

## The monitors' logs

The text logs contain no secret, which the backup's test checks. `raft.log` keeps the keys in clear text. Its directory is by default on the disk that has `cluster.secret`, which
gives more rights than all keys, so encryption under that secret protects nothing there. It would remove a recovery path: today a cluster whose secret
is replaced loses no key while its monitors live (`test_replaced_secret_loses_no_key_with_monitors_and_no_object_without`).
