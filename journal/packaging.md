# The package, wire versions and the manual

## Problem

Staff restart 15 nodes a week under leases. A usual Debian package restarts its daemons on upgrade, so one
fleet-wide `apt-get upgrade` would stop every node at once. The handshake also required equal wire versions,
which rules out a rolling upgrade across a version change.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Builder | CPack with `dpkg-shlibdeps`, and three short maintainer scripts | debhelper builds again in its own tree, and its generated start and restart code would all be turned off |
| Restarts by the package | None, and `needrestart` is told the same: it restarts services after a library update | |
| Node restart limit | 10 starts per hour | Unlimited: each start resets `down_out_timeout`, so a failing disk would never be rebuilt. systemd also counts manual restarts, so 3 would stop a repeated roll |
| Node name | The unit's instance, passed as `--name` | In the file: a copied file could make `dodeca-node@{node}` restart a node that has no lease |
| Shared hardening | One fragment, inserted at build time | A `dodeca-.service.d` drop-in: a unit copied without it would run as root |
| Man page, completion, reference | Printed by the binary from its command table | The handwritten table had to be edited with every flag |
| Monitor versions in `status` | The CLI probes the monitors in the quorum | Reports to the leader: a timer in every follower for a rare query |
| Benchmarks in the package | No | They need Python and a Go binary, and measure a local cluster, not the installed one |

The negotiated version cannot select the encoding of a message: a call is serialized before its connection
exists, relays share connections, and maps are forwarded. So a breaking change takes two releases, and the
range guarantees that the second never talks to a release before the first. The proofs cover both ranges.

The reference first depended on the machine, because the default of `--threads` was computed from its cores.

## The manual, run as written

16 Debian 12 containers under `systemd-nspawn` on one machine, each with its own systemd, sshd and address:
an admin machine with HAProxy, 2 gateways, and 13 racks of 2 nodes. Disks were bind mounts, so `mkfs.ext4` and
mounting by label were not run, and no firewall was set. One run.

| Job | Result |
|---|---|
| Deployment | Healthy, with HTTPS through HAProxy. `systemd-analyze verify` is silent; the exposure level is 1.5 |
| Restart a rack, swap a disk, add a rack, drain a node, upgrade, replace a monitor | 1,794 requests without retries, about 12 per second, all 200 |
| Upgrade to the same code labelled 0.2.0 | The installation changed no process id. The roll took 20 s for 5 monitors and 13 waves |
| Reboot a rack with `--expect-restart` | The units came back with their mounts |
| Lose all monitors, recover from a backup | The audit passed |
| SIGKILL; a bad config | Restarted; left stopped with status 2 |
| Purge | The daemons stopped. The data, the secret and the user stayed |
| A binary with the range [2, 3] | The CLI and a node named both ranges. A gateway logged nothing and waited for a map; it now logs the cause |

`lintian` leaves one error, no copyright file: the project has not chosen a license. Its two warnings are
the changelog's format, and a `systemctl list-units` that finds the node instances to stop at removal.
74 variants of the example configs were read correctly or rejected with their cause.

## Clean roots

Both were made by `debootstrap --variant=minbase`, on a machine that other work overloaded, so their latencies
say nothing.

- With only the package, Python and a copy of the harness, an unprivileged user ran the demo-sized
  maintenance cycle on `/usr/bin/dodeca`: 60,000 requests, no error, nothing rebuilt, and the audit passed.
- From a clone of a local git URL, an unprivileged user with `sudo` ran `./dev demo` (48,000 requests, the
  same outcome) and `./dev package`. So their package lists are complete. `./dev test` was not run there.
