# Fewer messages between a gateway and 240 nodes

## Problem

With 240 node processes on one 32-core virtual machine, reads of the `documents` workload stopped at 17,000/s
before a single write was added. A profile at 8,000 reads/s, where a node gets one request per wake-up,
gave these costs per request to a node:

| Where | CPU |
|---|---|
| Gateway: `sendmsg`, half of it the wake-up of the receiver's idle vCPU | 27 us |
| Gateway: `recv` | 5 us |
| Node: kernel (`epoll_wait`, `recv`, `sendmsg`) | 36 us |
| Node: event loop and RPC | about 35 us |
| Node: fence, index and block | about 35 us |

With 12 busy nodes, the same code needs 25 us in a node. The profile is flat: each node starts every wake-up
with cold CPU caches. So about 100 us belong to the message and not to the request, and the main job's
265,000 requests/s to nodes would need 26 cores for their messages alone.

Requests did share messages, but only within one iteration of one gateway thread. Eight threads had 1,920
connections, each with a request every 7 ms.

All figures here were measured while compilers ran on the same machine. They compare options.

## Options

| Option | Result |
|---|---|
| Hold calls back in each thread | Computed: 1.3 requests per message with 8 threads and 4 ms. Not built. |
| Let a node sleep between polls | Would save the node's wake-ups, but no `sendmsg` or `recv`. Not built. |
| Shared memory or Unix sockets | Helps only a cluster on one machine. Not built. |
| One connection per node for the whole gateway, and a message budget | **Chosen.** |

A relay thread owns the connections to some of the nodes. After it has sent to n nodes it collects calls
for n / 50,000 s (scaled by the number of relay threads), and for at most 4 ms. Below 50,000 messages/s nothing
waits. Above, the delay grows only until the messages fit the budget: at most 0.24 ms with 12 nodes, and 4 ms
with 240. Large requests, and methods whose responses have been large, keep the thread's own connections, so
they neither wait nor delay small calls.

At 20,000 reads/s without a cache (one run each, 8 s):

| | TCP segments/s | Node time slices/s | Cores: nodes + gateway | p50 |
|---|---|---|---|---|
| Connections per thread | 319,000 | 109,000 | 11.8 + 5.5 | 29 ms, falling behind |
| Shared connections | 188,000 | 61,000 | 9.3 + 5.0 | 14 ms |

## Wrong guess: address translation

The first instructions after each system call were expensive, which looked like page walks. Racks of one
cluster ran different builds under the same uniform load, which removes the machine's noise (cores per rack):

| Build | Two racks |
|---|---|
| Unchanged | 0.563, 0.567 |
| Heap in huge pages (`thp:always`), 30 MB more per node | 0.549, 0.554 |
| ThinLTO, static RocksDB and jemalloc, text in huge pages | 0.521, 0.522 |
| Both | 0.509, 0.511 |

Huge pages for the heap gain 2%, and the link options 8%.
