# Access keys on data disks, and rotating the secret

## Problem

`grep` found every S3 secret key in `map.journal` on each data disk, and disks leave the building every week. The nodes
keep the keys so that the monitors can be recovered from them. The simulator never created a key, the audit never read a
disk, and the test of secrets searched only logs and world-readable files. Each simulation seed now imports a key and
searches the copies of the map on the disks, and cluster tests search every file.

## Options

| Option | Outcome |
|---|---|
| Leave the keys out of the archive | A recovery without a recent backup loses keys or revives revoked ones |
| Encrypt the keys in the map itself | A changed or lost cluster secret would also destroy the monitors' copy, and every rotation would invalidate the backups |
| Encrypt the whole archive | With a lost secret, the placement and so every object would be unrecoverable |
| **Encrypt only the keys, in the archive** | Chosen |

A change of a key replaces the file, so no delta contains one. A node that cannot decrypt the keys loads the rest of the
map, flags it, and fetches a snapshot. Subscribers reject a flagged snapshot, because a gateway would otherwise answer that
a valid key does not exist. A recovery accepts it only with `--discard-access-keys`.

At feature version 1 the archive stays in clear text, because release 0.1 must be able to recover from it.

## Rotation

A server proves its secret first, and TLS has one pre-shared key per listener. Accepting two secrets on the server would
have changed both. A client that tries both needs no change of the protocol, and costs one failed handshake per peer.
Reloading the file without a restart was rejected: connections that were opened with the old secret would survive.
The price is three rolling restarts.
