# Every node copied the map at each epoch

**Problem.** In a cycle, 15% of the writes took 42 to 100 ms, evenly distributed, although the others took 22 to 36. That is the shape of a recurring stall of the whole cluster.
A profile in steps of 20 ms showed the nodes' CPUs saturated for 40 to 60 ms, twice a second, in `ClusterMap`'s copy constructor and its page faults.

**Cause.** `MapHistory` applies a delta in place unless a task holds the map. The lifecycle runner waited in `wait_for_epoch(get_map()->epoch + 1)`, and a temporary lives until the
end of its statement, across the suspension. So it always held the map, and each node copied 4,096 groups for every switch of a rebalance. The runner came with release 0.4.0, which explains a part of that release's regression.

| Option | |
|---|---|
| **Read the epoch before the wait (chosen)** | Two lines. `MapUpdateTest` counts the copies of all processes during a drain: 52 before, 0 now. It also finds the next such holder |
| Groups in shared chunks, copied on a write | It would make any holder harmless. But the monitors keep mutable references into maps that they copy, which would then change both |
| A second map, on which the deltas are replayed | Likewise harmless, for 1.4 MB more per node and each delta applied twice |

**Gain,** in one cycle each on an idle machine, together with [the gateway's polls](aligned-sends.md#each-rule-alone), which account for about 4 ms: the writes' p99 outside the rack's return fell from 92 to 137 ms to 68 to 99, and the reads' from 43 to 60 to 29 to 38.

**Wrong guess.** We first blamed the disk for all of it, because a steady load has such a tail too. That one has another cause, [the journal's syncs](where-the-time-goes.md).
