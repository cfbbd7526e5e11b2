# U12, U13: misleading progress in the status and the dashboard

**Found by** a model-run check of the dashboard in a browser, and by an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The time left counted moves that could not run | It divided all bytes by the rate of the others | There is no estimate while a move waits | `ProgressStatusTest` |
| A finished rebalance stayed at 92%, like a cancelled one | The total is an estimate, and the status did not say how it ended | The bar is full, or the text says that it was cancelled | `test_idle_rebalance_shows_how_it_ended` |
| A rebuilt node was still being rebuilt | `NODE_OUT` had a constant next action | It has none once the nodes hold no slot | `DeletionOfTheLostObjectReleasesItsHolders` |
| A replaced viewer token looked like a silent monitor | The script ignored the status 401 | It names the token | `test_refresh_keeps_a_reason_open_and_names_a_refused_token` |
| A refresh closed an open reason | An element that had moved was replaced | The replacement is opened too | The same |
| `traffic.catch_up_bytes` fell at a leader change | The status includes what is not committed yet, which a new leader learns only from each node's heartbeat | Its status waits up to 1 s after the election for those | `ProgressStatusTest` |

The counter can still lose the last 2 s of a node that fails together with the leader.
