# O105: the status and the dashboard misdirect the operator

**Open. Found by** a model-run tester in a browser, on 0.4.0.

| How it shows | Suspected cause |
|---|---|
| With three nodes that no gateway reaches, the first alert promises a rebuild that never comes, and the nodes are green | `WRITES_AT_RISK` has one remedy and one prediction, whatever makes the pieces unavailable |
| A leader that is paused for 300 of every 500 ms gets up to 7 healthy nodes named in `NODE_SLOW`, with the advice to replace them | Not examined |
| An ordinary election shows the page for a lost majority | Not examined |
| A bucket at its quota is not marked, and unknown usage vanishes without a word | Not examined |

**Test.** `test_status_predicts_no_rebuild_of_unreachable_nodes` is an expected failure. The others have none.
