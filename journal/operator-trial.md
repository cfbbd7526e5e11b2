# A new operator's trial

**Problem.** The tests start clusters with `dodeca local`, so nothing showed that the manual suffices for
separate machines. A language model, not a person, played a new operator. It had the README, `docs/`, the
package and `--help`, and read the source only afterwards.

## Setup

Commit 1ed7c21, installed from the `.deb` on 16 Debian 12 virtual machines with one core and 4 GiB each. Their
network is tunneled, with a round trip of 2 ms or more, and their processors can differ, so the latencies are no
benchmark.

- 12 machines, later 13, were a rack each, with 2 nodes on ext4 loop devices. Five also had a monitor.
- 2 machines had a gateway. One ran `s3load` with `demo.json`, `-rate 300 -connections 64 -verify-after` and a
  new bucket per job. It does not retry. It speaks only HTTP, so HTTPS got only the manual's `aws s3 mb` and `cp`.

**Not tried:** systemd, `ssh`, HAProxy, Prometheus, a real reboot, `roll --all` beyond its plan, and an upgrade.
The machines had no running systemd, so a script ran each unit's `ExecStart` as `dodeca`, without the unit's
sandbox. Each roll ran on the rack's own machine, with a local `--exec`.

## Results

Measured, one run each. Every documented procedure worked at the first attempt. In every job no request failed,
no response was wrong or stale, and `dodeca audit` passed afterwards.

| Job | Duration | Requests | p99 | Longest | Added traffic |
|---|---|---|---|---|---|
| Patch a rack in 4 rolls: a restart, a failing command, its correction, and a stop of 15 s with the rack's monitor | 1.2, 0.8, 1.5 and 19.8 s | 18,000 | 35 ms | 155 ms | 2.1 MB caught up, 0 rebuilt |
| Swap a disk | 33 s, with a refill of 3.1 s | 15,000 | 22 ms | 63 ms | 36.1 MB rebuilt, for a node that had used 40.2 MB |
| Add a rack, at 8 MiB/s | 11.4 s; the plan said 12 s | 15,000 | 22 ms | 55 ms | 96.4 MB moved of 96.5 MB planned, 0 rebuilt |
| Replace the leading monitor | 0.2 s to add, 0.1 s to remove | 15,000 | 21 ms | 58 ms | None |
| Lease a rack by hand, restart its monitor on an empty directory, then drain and remove a node | 11 s | 9,000 | 27 ms | 61 ms | 0.4 MB caught up, 86.9 MB moved, 0 rebuilt |

## What was unclear or wrong

| Finding | Change |
|---|---|
| After a command had failed on one of a machine's two nodes, the next roll gave each its own wave. The runbook's reboot would have stopped the other without a lease | A roll that begins again keeps the rack in one wave. One that resumes skips the finished node, so with `--expect-restart` the plan and the roll warn of this |
| Only `status --json` showed whether something was rebuilt, and no page said how to check a job | The line `Traffic`, and the runbook "Check a job" |
| A new, empty rack left the status at `OK` with no hint | The line `Empty` names the nodes and the command |
| A wave whose nodes were down for 15 s reported "work 0.1s, catch-up 19.4s" | The work lasts until the nodes are up |
| `PLACEMENT_MISSING` and the error of an unformatted disk named no command | Both do |
| `cluster init` suggested `activate` without `--nodes`, which fixes the group count from whichever nodes have registered | It suggests `--nodes` |
| A dry run with only `--monitor-exec` planned "0 nodes in 0 waves" | It says that `--exec` is absent |
| An event said "other nodes hold 10 pieces" when they held 11 | "at least 10" |
| The status printed `p99 10.ms` | fmt 9 misprints a `long double` that rounds up to 10; it now gets a `double` |
| The status said `no requests` under load, just after a change of leader | Documented: a leader needs one window of 5 s |
| The manual omitted the warnings that are normal during a lease, the port of a node beside a monitor, what `ssh` needs, where the monitors' ids are, and that a new monitor is idle until it is added | Added |

A first version of the runbook advised releasing the lease and passing `--restart`. Running it showed that the
rack was still split, because the failed node always got the first wave to itself; hence the planner's change.

A wave that omits a node of its machine gets a warning and not a refusal, because `--expect-restart` also
serves commands that restart one process. It remains possible to reboot a node that has no lease. With 12
racks or more, that node is in the rack of the wave, so it costs no group a second piece.
