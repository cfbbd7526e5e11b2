# Local clusters

`dodeca local` must keep one process group per rack across separate commands, run several clusters
at once, and never signal the wrong process.

## One process group per rack

`setpgid` joins only a group of the caller's own session, and a later `local start --node` runs in
another session. Only the last option below was built; the others were rejected by reasoning.

| Option | Problem |
|---|---|
| The command spawns the daemons itself | They stay in the caller's session, and a later command cannot join their groups |
| Restart the whole rack to start one node | Changes the fault under test |
| A supervisor inside each rack's group | SIGSTOP to the group also pauses it. With scheduler autogroups, each rack's session would get the same CPU share as the gateway's |
| **One launcher per cluster, which leads the session and is in no rack's group** | One more process. If it is killed, processes started later form a second group for their rack |

The launcher only spawns and reaps. Reaping matters where pid 1 leaves orphans as zombies, for which
`kill -0` still succeeds. It exits after its last child, so killing the pids in `cluster.json` leaves
nothing. Each request carries the caller's executable and environment, so a restart picks up a new
build. The launcher kills what it spawned unless the command confirms that it has saved the pids.

## Address blocks

The launcher's abstract Unix socket is named after the block 127.X. The kernel arbitrates the name
across users, scopes it to the network namespace like loopback itself, and frees it on exit. A stopped
cluster cannot change its block, because the monitors' addresses are in the Raft log. A per-user
directory of links in `/var/tmp` therefore reserves it for as long as its `cluster.json` exists.
Another user's cluster can still take a stopped cluster's block; reopening then fails with that cause.

## Identity and readiness

- A process is its pid, the kernel's boot id and its start time. `cluster.json` also records the
  inode of its directory, so `local down` in a copy does not stop the original.
- A zombie has exited only once its thread count is 1. Until then its other threads hold the lock
  of the data directory, and an immediate restart would fail.
- "Listening" is read from `/proc/net/tcp` and matched against the process's descriptors. A connection
  attempt would fail behind a test's firewall, and succeed against another program's socket.
- The map of a reopened cluster can still show the previous processes as up. `up` starts the monitors
  first, notes the epoch, and counts only nodes that register after it.
- A mistake in the first version: `stop` and `kill` saved `cluster.json` before they signalled, so a
  full disk would have prevented stopping the cluster that filled it.

## Measured

`dodeca local up --dir DIR --nodes-per-rack 20` (240 nodes, no objects) on a 32-core virtual machine
that was also running unrelated builds and tests. These are not quiet-machine figures.

| Load average | Runs | New cluster | Reopen | `down` |
|---|---|---|---|---|
| about 30 | 1 | 1.6 s | 5.0 s (260 nodes) | 0.5 s |
| 150 to 290 | 3 | 4.5, 5.8, 7.8 s | 12.6, 15.8, 19.7 s | 0.5 to 0.9 s |

Reopening was not profiled; unlike a new cluster, it has to sync all 49,152 slots. In the first run,
stopping or starting a rack of 20 took about 0.1 s, and the 266 idle processes used 0.7 cores and
2.1 GiB (PSS).
