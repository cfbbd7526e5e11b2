# Review of the changed tests

A model-made review, independent of the authors, of each change since 9a00ba7f to an existing test, checker, harness, audit or benchmark, and of 76ced703 and 96e367c5.
A verdict comes from reading, unless its row names a run. Pure additions and renames are omitted.

## Weakened

| Change | Finding | Outcome |
|---|---|---|
| 27196249: a conditional write may be refused after 250 ms, not 1 s | It follows a changed rule, but hides refusals without a fault: 665 in a run that had none before | Not restored. [M37](bug-M37-contended-write-is-refused.md) is open, with an expected failure |
| 27196249: the contention test requires a wait of 500 ms, not 1 s | Needless | Restored, and passes |
| eb7bb71e: `NODE_SLOW` may appear beside two nodes at half speed | The new symptoms justify naming those two, but any node passed | It must name no other node, and passes |
| 3721aa9a: 32 seeds of the new tail test, not 48 | It hid nothing | Restored, and passes |
| b0671dd6: the new `NodeDoesNotPaceAHighRateOfWrites` has 4,096 keys, not 512 | With 512, the writes pass, but the reads' p99 is 3.4 ms against a limit of 2.2 ms | Not restored. So a distant node does slow some reads of often written keys, by about 2 ms |

## The limits that remain of L39 and L41

Both outcomes are stated plainly, and each has a test. The former expected failures became assertions with their inputs unchanged, except that the later write now has an arrival, as in a gateway.

- **L39 is narrowed, not gone.** An acknowledged conditional write can still be replaced by an earlier failed one. P2 allows that. But an ordered commit log would exclude it, so the claim that
  it cannot be excluded was too strong. The manual now attributes the limits to this design.
- **L41's** close after the response cannot be told from a normal one. A close during the commit could be, by an option that was rejected for its cost.

## Justified by a changed, documented rule

| Change | Why it holds |
|---|---|
| 748af2bd: three owners block a barrier | The lease needs only `--min-pieces` owners. A new test keeps the single blocker, at 11 pieces |
| 204ad8eb: the checks of fences | An owner that stops counting still needs a fence. The map checker exempts only the end of a granted lease, and a barrier with unchanged owners |
| 84299895, 8f4f2576: requests that got 501 | They are implemented, and other requests have their rows. The row of `?lifecycle` was forgotten and failed; 3577c48a corrects it |
| eb7bb71e: no write of over 1 s at a fixed rate | The old assertion was a precondition, and the new one is a limit |
| A node may refuse to start after a second fault has filled the space of its reserve | That is the documented outcome. Only that message is permitted, and the node must start once the space is back |
| The garbage checker accepts version keys and an unfinished removal | Without versioning, it is as strict |
| `blob_links.pml`, the refused record fields, the poll intervals, the gateway's threads | The old model described a design that was not built. The others follow the new code |

## As strict

| Change | Why |
|---|---|
| 2104aa46: 2 interrupted uploads of 130 MiB, not 8 of 16 MiB | The small ones no longer reach a node. Both limits are unchanged |
| 27196249: `AbandonedWriteTest`, and L42's test in the simulator | The first exempts fewer cases. The second has a real leader, and a fault at every step |
| 76ced703: a delay of 1.5 s, not 5 s | After 2 s, the new age limit would give the 503, and the retry rule would go untested |
| 96e367c5 | It only copies the error code from the body |
| 2259e97c, c6dac89c | The packaged HAProxy now uses the PROXY protocol. A policy's deletion replaces a revocation as the wait, and more is asserted |
| The random runs draw layouts and read copies | No seed is dropped, but only about a quarter now run without copies |
| The audit | It only gains a workload and checks |
| The stack checker's iterative deepening | It accepts only an order that it has found, and its last iteration is the former search |

## Benchmarks

`bench/maintenance_cycle.py`, the load generator and its workloads are unchanged. A local cluster with several gateways now gives them 12 of 32 CPUs instead of 9; one gateway keeps 9.
`hard_disks.py` moves a quarter of the modelled page cache to the read copies, at the same total. The loopback counters now come from the process's own network namespace.
