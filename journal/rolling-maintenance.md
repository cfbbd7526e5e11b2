# Rolling maintenance

Patching 15 nodes a week took a script around `request`, a poll of `status`, and `release`. The obvious script is
wrong in ways that show only on a bad day, so the loop became a command.

## Planning waves

Nodes conflict if they share a group, so the fewest waves are a hypergraph coloring. The planner starts with first
fit over whole racks, then runs up to 24 rounds of iterated greedy coloring, and keeps the result only if it has
fewer waves: an operator can follow racks more easily than a mix. Measured on initial placements, with 11 pieces kept:

| Racks x nodes | Selection | First fit | With the rounds | Lower bound | Time |
|---|---|---|---|---|---|
| 12 x 20 | all | 12 | 12 | 12 | 2 ms |
| 13 x 20 | all | 13 | 13 | 12 | 4 ms |
| 50 x 20 | all | 50 | 50 | 12 | 26 ms |
| 6 x 20 | all | 120 | 120 | 12 | 4 ms |
| 12 x 20 | 15 random | 10 | 10 | 4 | under 1 ms |
| 50 x 20 | 15 random | 9 | 8 | 3 | 2 ms |
| 50 x 20 | 100 random | 37 | 33 | 6 | 6 ms |

The rounds gain only for scattered nodes of a large cluster. The lower bound, the most selected owners in one group,
is weak except for whole 12-rack clusters. With fewer than 12 racks the nodes of one rack share groups too, and a
roll with a spare piece goes one node at a time.

The old "safe subset" of a refusal dropped every node of an unsafe group, so for three racks it was empty. The same
packing now gives two of them.

## When is a node back?

The map is not enough. After `kill -9` it shows the old process as up and complete for `heartbeat_timeout`, and a
script that polls `status` releases a dead node and begins the next rack.

| Option | Problem |
|---|---|
| Wait for a new start epoch | Hangs for a command that restarts nothing. Kept as `--expect-restart`, for commands that return before the node stops. |
| Sleep for `heartbeat_timeout` | 3 s per wave, and still a guess. |
| Wait for a heartbeat later than the end of the command | Chosen. Up to one heartbeat interval, 0.5 s, which is most of the measured catch-up time. |

## The spare piece

The leader evaluates the minimum of 11; a check in the client would race with other requests. It applies only to
groups in which the request takes an available piece. Otherwise two failed disks in one group would each block the
swap of the other. The state machine still enforces 10, and a barrier that loses an owner can end at 10: that is
the failure for which the spare exists.

A first version leased the peers of a node that had just been declared lost. That is safe, because they share no
group with it, but they are the destinations of its rebuild. A wave now waits for a rebuild in its rack.

## A fair queue

Before, any safe request overtook a waiting one, so overlapping node leases could starve a rack forever.

| Option | Problem |
|---|---|
| Strict order of arrival | One request that waits for a dead node, or for three racks, blocks all maintenance. |
| Hold a later request if it conflicts with the earlier one | Two later requests can each fit and together not, so starvation remains. |
| Hold it if it conflicts together with all younger leases, and only while leases are what the earlier one waits for | Chosen. |

A request without `--wait` still overtakes, because a safe request must be granted and exit status 3 means unsafe.

## A killed request

A request that was killed during its barrier got its lease. Releasing a lease whose reply was not acknowledged
could take it from an operator who has meanwhile been told "already granted". So the grant waits instead for a renewal
that arrives after the barrier has completed. That adds up to 250 ms to each grant.

## Where the progress is kept

In a file beside the `admin.toml`, not in the monitors. `flock` tells exactly whether the earlier roll is still
running; the monitors would need a further timeout for that. The cost is that a roll resumes only on its machine.
Leases carry the roll's id in their reason, so a roll never uses or releases another operator's.

## Time

With 240 nodes at 500 requests/s a wave took 2.4 to 3.2 s: 0.3 to 0.5 s for the lease, about 2 s for 20 concurrent
`local stop` and `local start` commands, and 0.3 to 0.5 s until the release. Nothing was tuned, since 15 s were
available. The p99 of 459 ms in that run was measured beside other jobs, and its cause was not investigated.
A second run had waves of 2.7 to 3.5 s. It was cut off by a time limit before its verification had ended, so it has no
count of failed requests.
