# H109: with lagging nodes, a refused lease slows the clients, and the status counts missing pieces

**Open. Found by** a model-run tester, on 0.4.0, with 2 of 12 nodes that lag under a saturating ingest.

| How it shows | Suspected cause |
|---|---|
| A lease request takes about 16 s, is refused, and halves the clients' rate. In 2 of 8 runs, over 100,000 PUTs got errors; that the request caused them is not shown | Not examined. The duration matches `barrier_timeout` |
| The status counts 12 pieces for every group, while `NODE_SLOW` names a node that lacks 42,863 | A slot stops counting only when its backlog is overdue, and a backlog that is spread over many groups makes none overdue (`has_backlog_in_available_slots`) |

**Test.** `test_status_counts_no_piece_that_a_node_lacks` is an expected failure. The cost of the lease request has none: it needs a load that takes every core.
