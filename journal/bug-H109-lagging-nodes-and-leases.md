# H109: with lagging nodes, a refused lease slows the clients, and the status counts missing pieces

**Partly fixed. Found by** a model-run tester, on 0.4.0, with 2 of 12 nodes that lag under a saturating ingest.

## The status: fixed

It counted 12 pieces for every group, while `NODE_SLOW` named a node that lacked 42,863. A slot stops counting only when its backlog is overdue, and a backlog that is spread
over many groups makes none overdue.

From the same 100 pieces that name it, a node now lists those groups in its heartbeat, and the status counts one piece fewer in each. The map is unchanged: making
those slots unavailable would repeat barriers and delay writes. So they raise no `GROUPS_DEGRADED`. The cost is up to a few bytes per group in such a heartbeat.

**Test.** `HealthNamesANodeWithABacklogBeforeAnyGroupIsOverdue` now checks the counts too. It replaces a test of real processes, which was an expected failure and passed with the fix.

## The lease request: open

A request took about 16 s, was refused, and halved the clients' rate. The duration matches `barrier_timeout`. It has no test, because we could not reproduce it:
with 1,536 connections on 4 cores, and two nodes on one of them, all 10 requests were granted within 1.1 s, both before and after the fix of [H110](bug-H110-slow-node-misses-writes.md).

The tester had also seen over 100,000 failed PUTs in 2 of 8 runs. Our runs had 574,000 and 597,000 responses with 503, and a run without any lease request had 555,000.
So those do not come from the request. They are probably the gateway's refusal of excess requests.
