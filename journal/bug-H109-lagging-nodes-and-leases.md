# H109: with lagging nodes, a refused lease slows the clients, and the status counts missing pieces

**Partly fixed. Found by** a model-run tester, on 0.4.0, with 2 of 12 nodes that lag under a saturating ingest.

## The status: fixed

It counted 12 pieces for every group, while `NODE_SLOW` named a node that lacked 42,863. A slot stops counting only when its backlog is overdue, and a backlog that is spread
over many groups makes none overdue.

From the same 100 pieces that name it, a node now lists those groups in its heartbeat, and the status counts one piece fewer in each. The map is unchanged: making
those slots unavailable would repeat barriers and delay writes. So they raise no `GROUPS_DEGRADED`. The cost is up to a few bytes per group in such a heartbeat.

**Test.** `HealthNamesANodeWithABacklogBeforeAnyGroupIsOverdue` now checks the counts too. It replaces a test of real processes, which was an expected failure and passed with the fix.

## The lease request

A request took about 16 s, was refused, and halved the clients' rate. The duration matches `barrier_timeout`. We first could not reproduce it:
with 1,536 connections on 4 cores, and two nodes on one of them, all 10 requests were granted within 1.1 s, both before and after the fix of [H110](bug-H110-slow-node-misses-writes.md).

The tester had also seen over 100,000 failed PUTs in 2 of 8 runs. Our runs had 574,000 and 597,000 responses with 503, and a run without any lease request had 555,000.
So those do not come from the request. They are probably the gateway's refusal of excess requests.

We then built it in the simulator, with a closed loop of 64 writers and two lagging nodes.

| The two nodes have | Outcome before the fix |
|---|---|
| Disks 4 to 6 times slower | Granted after 3 to 12 s, with up to 6 s in which no write ended |
| Disks 10 times slower | Refused within 2 s: their backlogs are overdue |
| Links of 0.5 MB/s | In 4 of 6 seeds, refused after 15 to 21 s, at 18 to 43% of the clients' rate |

**Cause.** Over a saturated link, a node learns late what it has missed, so it reports no backlog and its slots stay available. The barrier then makes every write wait for one of the two nodes, and cannot end.

**Fix.** A node is unconfirmed while gateways leave it out of their writes and its round trips are slow. A request that needs it waits without a pending lease, and is refused after `barrier_timeout`.
In the same 6 seeds, the clients keep 86 to 96% of their rate. `LaggingOwnerTest.RefusedRequestDoesNotSlowTheWriters` is the test.

**Rejected by reasoning.** Waiting for every node that misses writes: a node that lacks CPU time completes the barrier only because the writers then wait (`SharedCpuTest`), so safe leases would be refused.
Withdrawing the lease when a backlog does not shrink: the nodes reported theirs only after 3 to 4 s of the barrier's 10 s.

**Cost.** A lease that needs such a node is refused while the load lasts. With links of 1.5 MB/s, three such leases had been granted, one after 17 s.

## What stays open

If two owners have slow disks and a third is leased, writes need one of the slow ones, during the barrier and the lease. The request is safe for the data, and is granted with a warning.
Refusing it would stop all maintenance of those groups for as long as two disks are slow, so the operator would need a way to override that. `SlowOwnerTest.WritesUnderAGrantedLeaseStayFast` is the expected failure.
