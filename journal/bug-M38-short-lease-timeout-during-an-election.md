# M38: a safe request with a short timeout is refused after an election and a node failure

**Found by** the `safe_lease` check of the audit's `random` schedule, whose requests have `--timeout 5s`.

**The record.** The leader was killed as the request began. Its successor was elected after 0.93 s, and would have waited for the gateways until 3.93 s.
The command gave the leader only three quarters of its timeout, so the request got `WAIT_TIMEOUT` after 3.77 s. A node and a gateway were also cut off after 1.67 s, and the node was marked down after 4.23 s.

**First fix.** The leader now gets [nearly the whole timeout](gateway-reachability.md#requests-during-an-election). No condition of a grant has changed.

| Refusals in 20 seeds of the simulator | Before | After |
|---|---|---|
| The leader is killed | 19 | 0 |
| The leader is killed, and the partition follows as in the record | 20 | 14 |

**Second cause.** The barrier began only after the 3 s for the gateways, and named the silent node as an owner. It could not complete without that owner, which may hold a piece of a later write.
So it was repeated once the node was down, after `heartbeat_timeout`. That sum can exceed 4.75 s.

**Second fix.** From feature version 5, `BeginLease` names the nodes without a heartbeat in the last 1.25 s, and the barrier omits them. No rule of the grant changes: the leader has already
found the request safe without these nodes, and a barrier on a subset of the available owners is what a node's return during a barrier has always produced.

That left 2 of 20 refusals, which we had not expected. The silent node was the collector of the barrier's hashes in those seeds, so every owner waited 1.7 s for it. The exchange now uses only barrier owners.

**Test.** `LeaseDuringElectionTest.SafeRequestIsGrantedWithin5SecondsDespiteANodeFailure` was the expected failure. It passes with its 20 seeds, and once with 300.

**Cost.** One field of the command. If an omitted node was only stalled, it counts toward no write until the barrier ends, and the grant fences its groups once more.

**What remains.** A node that fails in the last 1.25 s before the barrier is an owner of it, so the request waits until it is down. With an election, that exceeds a timeout of 5 s, and the request is refused.
No leader can tell such a node from a healthy one in time.
