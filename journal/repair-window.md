# One window for the traffic of repairs

## Problem

Catch-ups, refills, rebuilds and moves had fixed limits of memory, and no notion of their link. Each timeout started more work, and the abandoned
work still used the link without being counted. [H103](bug-H103-catch-up-collapses-on-a-slow-link.md) was the result.

## The rule

| Part | Why |
|---|---|
| Each batch reserves its bytes in a `RepairWindow`. The limit halves once per round trip after a timeout, and grows by the bytes of each prompt batch | As in TCP. One batch is always admitted, so a repair never stops |
| A hedge, a batch that a client waits for, and a call that its batch has left behind are charged too | Their replies use the link and the memory |
| A silent decoder is replaced by another decoder, and only when the window has room. The first response counts | The replacement costs 1 block instead of 8, and late work is not lost |
| Every hedge delay grows with the latency of the other calls. No batch hedges while more calls are pending than it has spare sources | If all are late, the node's own link is slow |
| A peer that takes three times the median plus 200 ms is asked last, for up to 10 s. Among equals, the decoder with the fewest pending calls is chosen | It reuses the gateways' `LateReplyTracker` |

## Options

| Option | Outcome |
|---|---|
| Never replace a decoder whose reply has begun | Not built. A decoder that freezes within its reply would cost 20 s, and the RPC layer would have to expose partial frames |
| Shorter batches in a small window | Not built. A hard disk needs 8 MiB per seek, and one batch at a time is slow enough: the collapse came from the waste |
| A timeout of 1 or 2 s for a batch | Not built. A saturated hard disk takes that long at any window, so its repairs would run one batch at a time. A source itself gives up at 4 s |
| A first window of 3/8 | It admitted two long batches instead of three. With three stalled disks, the third then began its 2 s only after theirs. Now 1/2 |
| Marking a source as slow when its late reply arrives | The refill beside a slow link took 10.4 s. The destination avoided the decoders that waited for the slow source, and so sent its batches to those that had not yet met it |
| **Marking it as soon as its call is late** | 7.3 s |

`FrozenDecodersAndSourcesCostLessThanATimeout` first passed at its own seed and failed at 4 of 12 others, where the old code had failed at none. Each step below was on top of the last.

| Cause | Change | Seeds that failed, of 20 |
|---|---|---|
| The replies after a freeze raised the median, so a frozen decoder no longer counted as silent, and could be chosen again | An overdue decoder stays so, and a replacement prefers the node that has just answered | 3 |
| The halved window replaced one decoder at a time | After a prompt batch, only the maximum bounds a replacement | 1 |
| The median also rose within the 500 ms of a later attempt | An attempt keeps the threshold of its start | 0 |

Our first two simulations of the slow node showed no gain, 4.9 and 5.8 s before against 6.0 and 7.1 s after. The simulator's link is one lossless queue, in which the
slow node's pongs waited too, so the old code avoided it as silent. Smaller TCP windows reproduced what real processes had shown.
