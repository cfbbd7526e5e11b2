# M38: a safe request with a short timeout is refused after an election and a node failure

**Found by** the `safe_lease` check of the audit's `random` schedule, whose requests have `--timeout 5s`.

**The record.** The leader was killed as the request began. Its successor was elected after 0.93 s, and would have waited for the gateways until 3.93 s.
The command gave the leader only three quarters of its timeout, so the request got `WAIT_TIMEOUT` after 3.77 s. A node and a gateway were also cut off after 1.67 s, and the node was marked down after 4.23 s.

**Partial fix.** The leader now gets [nearly the whole timeout](gateway-reachability.md#requests-during-an-election). No condition of a grant has changed.

| Refusals in 20 seeds of the simulator | Before | After |
|---|---|---|
| The leader is killed | 19 | 0 |
| The leader is killed, and the partition follows as in the record | 20 | 14 |

**Remaining cause.** The barrier begins only after the 3 s for the gateways, and names the silent node as an owner. It cannot complete without that owner, which may hold a piece of a later write.
So it is repeated once the node is down, after `heartbeat_timeout`, and then awaits a renewal of the request. That sum can exceed 4.75 s.

**Not built.** Both options change a rule of the grant, and need a model first.

- The barrier could omit an owner whose heartbeat is already overdue. That would cover the record.
- A new leader could stop waiting once the gateways that its predecessor knew have reported. It would miss a gateway that has started during the election, and would not shorten the wait for a silent node.

**Test.** `LeaseDuringElectionTest.SafeRequestIsGrantedWithin5SecondsDespiteANodeFailure` is the expected failure. The audit is unchanged, so it can still report this.
