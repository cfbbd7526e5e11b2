# The CPU cost of a read

## Problem

Uncached `small-get`, `medium-get` and `large-get` on 12 nodes were to become 1.6, 1.2 and 1.25 times as fast. **All three are
missed**, and the code of their path is unchanged.

All figures are from closed loops of 1.2 to 2.5 s on one 32-vCPU AMD EPYC virtual machine, which also runs the load generator. `medium-get`
had 400 objects and `large-get` 32. The profiles are of `perf record -g`.

| Workload | Requests/s | CPU us per request: gateway, nodes, generator |
|---|---|---|
| `small-get`, cached | 136,000 | 71, 15, 52 |
| `small-get` | 78,000 to 82,000 | 111, 84, 63 |
| `medium-get` | 13,500 | 816, 488, 429 |
| `large-get` | 947 | 11,970, 6,410, 6,050 |

Every row uses 19 to 23 vCPUs, and no variant below used more to any benefit. So the rate follows the sum of the three costs.

## Small objects

1.6 times the rate allows 161 us in all. The generator's 52 to 63 and the gateway's 71 for a cache hit leave about 30 us for 8
requests to nodes, which now cost 124. Even a cache hit is only 1.7 times as fast as a miss.

| Gateway, uncached | Share | Node | Share |
|---|---|---|---|
| `sendmsg`, with the loopback delivery and the receiver's wake-up | 20% | The key's and the write's index entries, mostly CPU cache misses | 27% |
| `epoll_wait` and the context switch | 10% | `preadv2` of 512 bytes | 20% |
| Decoding 8 responses | 7% | `sendmsg` | 7% |
| Waking threads for the relay's replies | 6% | Encoding the response | 6% |
| Sending 8 requests | 6% | `epoll_wait` | 6% |
| HTTP parsing, SigV4 and the response header | 5% | | |

Two runs of each attempt:

| Attempt | Requests/s | Gateway, nodes in us |
|---|---|---|
| No change | 82,200; 78,000 | 111, 84 |
| Each thread's own connections instead of the relay | 78,800; 69,800 | 110, 109 |
| The same with 8 threads instead of 12 | 84,800; 82,400 | 83, 98 |
| A budget of 400,000 messages/s instead of 50,000 | 78,800; 78,300 | 116, 87 |
| A budget of 20,000 | 76,700; 74,600 | 107, 84 |
| 16 threads | 77,800; 75,600 | 133, 86 |

The third row gains 4%, about the spread of the runs, and would lose the batching that 240 nodes need.

Not built, with estimates from the profile:

- One full record and 7 tags would save about 12 us, or 5%. The nodes still need both index entries to find the block.
- Fewer than 8 blocks cannot give a 4 KiB object, since each data slot has an eighth of it. Storing it in one data block and 4
  parity blocks would need 6 replies and one block, for about 1.4 times the rate. It is a new stored format, at 5 times the object's bytes.

## Large objects

86% of the gateway's time is in the kernel: the copy of `recv` is 22%, that of `sendmsg` 16%, zeroing socket pages 7%, and most of the rest TCP.
The CRC is 4%. `sendfile` is 61% of a node's time. A gain of a quarter needs 4,900 us of the 24,400 per request, and all of the gateway's own code
is 1,700. [large-objects.md](large-objects.md) has the earlier attempts; no new one was run.
