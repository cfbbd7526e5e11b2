# H106: the cost of a write grows with the writers or links of its key

**Open. Found by** a model-run tester of caches and overload, on 0.4.0.

| How it shows | Suspected cause |
|---|---|
| 3,000 connections write one versioned key. An iteration of a node's event loop takes up to 4.9 s of CPU time, 4 to 11 nodes are marked down, and other buckets get 503. The index must exceed its cache | `load_history` decodes every record of the head for each mutation, and the head grows with the concurrent writers |
| 1,000 concurrent copies of one object of 300 parts take a node past 1 GiB, and mark nodes down | Each copy rewrites the link list of every part, and each waiting write keeps its own copy of those rows |

**Proposed, not tried.** Load the history only for a record that removes versions, and once per batch. Store links as rows of their own.

**Test.** `test_cost_of_a_version_does_not_grow_with_the_writers` is an expected failure: two bursts of 600 PUTs take 5 to 9 times as much of the nodes' CPU time on one key as on 600 keys. The copies have none.
With one burst of 200 that factor was about 25 before this round's last changes to the order of writes and versions, and 2 to 4 after them. The 3,000 writers were not run again.
