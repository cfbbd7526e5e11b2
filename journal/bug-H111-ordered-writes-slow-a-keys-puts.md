# H111: conditional writes and tag changes slow the PUTs of their key

**Open. Found by** a model-run tester of the [tickets](tickets.md), which caused it. A PUT now waits for the earlier ordered writes of its key, which ends their refusals (M37, G23, G101).

| PUTs in 4 s, by 20 clients beside 4 that change tags; one key, syncs of 5 ms, a busy machine | 0.4.0 | Tickets | With a bounded poll interval |
|---|---|---|---|
| Unversioned | 4,011 | 145 | 245 to 904 |
| Enabled | 2,776 | 61 | 101 |

With 300 conditional writers of one key, 114 of 382 got 503, against 40 of 439: a queue has 256 entries.

**Suspected cause of the rest.** Each handover in the queue costs a poll. Owners could answer a waiting query when its turn comes.

**Test.** None is marked as expected to fail. This is a matter of speed, for a benchmark.
