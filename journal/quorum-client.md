# The quorum client

## Problem

While a rack is stopped and one more node is frozen but not yet marked down, a group has exactly 10
owners that answer. No request may fail or wait for failure detection, and the remedy (asking more
owners) must not overload a cluster that is slow everywhere.

## One round for every step

Stage, commit, tag query, block upload, record read, block fetch and write-back all run on
`OwnerRound`. It keeps as many timely requests pending as responses are missing. The steps differ in
whom they ask first, what counts, and the hedge delay. The alternative, a broadcast loop for writes
and a hedging loop for reads, would have had the fence, the retries and the decision to give up twice.

| State of an owner | Reads | Writes |
|---|---|---|
| Available in the map, responsive | First choice, data slots before parity | Sent |
| Leased, catching up, or marked down | Later choice | Sent: the map's `down` may be wrong |
| Silent for 20 ms | Last choice; replacing it needs no hedge token | Sent, so a short stall leaves nothing to repair |
| Silent for 500 ms | Only if no quorum is possible without it | The same |
| Unsynced, fenced or starting | Retried from 2 ms on, for 5 s, while the quorum needs it | The same |
| Refusing connections for 1 s, or silent for 5 s | Given up | The same |

A first version pinged skipped owners from the client. It was removed when
`get_unresponsive_duration` began to probe by itself.

## Hedging

The delay tracks 1.5 times the 95th percentile of the rounds, within 3-15 ms for the first round of a
read and 10-100 ms for later batches. Under overload every request exceeds that bound, and unlimited
hedging would turn 8 requests into 12. So each round earns one token and each hedge costs one. With
every owner 40 ms slow, 4,000 simulated reads send 36,370 requests: 9.1 each. A request that has been
pending for 200 ms is hedged without a token, so beyond that latency the limit is 12 again.

## Write-back and the proof of 8 pieces

A read that sees a record on fewer than 8 owners must confirm 8 pieces before it writes it back.

| Option | Drawback |
|---|---|
| Repeat the stage request and count `has_pieces` | If the version has been superseded meanwhile, this creates a staged write that nothing removes until a checkpoint |
| Fetch every block | A HEAD of a 5 GiB object reads 5 GiB |
| Chosen: fetch 8 blocks of the first rows read, and for a longer object count only write-back replies that report the whole piece | For a longer object the complete proof comes with the write-back, not before it. The read still returns only after both, and reconciliation spreads such a record in any case |

A record marked as saved needs no write-back, because 10 owners have acknowledged it.

## Large uploads

Each batch of 1 MiB is a round of its own on 10 counted owners, with 4 batches in flight, so a lost
connection is retried while the blocks are in memory. The last batch travels with the stage request,
which follows the others without waiting for them. An owner that is 10 batches behind misses further
ones until it has caught up, and is then sent blocks again, since each block that it must repair
costs 8 reads. If skipping it would leave fewer than 10 complete owners, the upload waits instead.

## Monitors

- The majority probe has one request pending per voter, not one round for all. A call waits for at
  most two round trips to the fastest quorum, and a frozen monitor receives one probe per second.
- A long poll lasts 1.5 s and times out after 2 s: 667 idle requests per second for 1,000 subscribers.
  A newer epoch in a probe reply or a fenced request fetches the map from elsewhere after 2 ms.
- A pending call to the leader probes the monitors every 300 ms. It moves to a monitor that claims
  leadership and is named by more monitors than the present one, because a deposed leader that is cut
  off keeps its claim for a while.

## Measured

One run on a shared 32-core machine at a load average of about 60: 12 node processes, 5 monitors, 1
gateway, `s3load` at 500 requests/s for 24 s (200 keys, Zipf 1.1, 23% writes, 2% of the objects between
100 kB and 12 MB). One rack was stopped for 10 s, and another frozen for the last 7 s of those. No
request failed or was wrong, and the audit passed afterwards.

| Operation | p50 | p99 | Maximum |
|---|---|---|---|
| GET | 0.9 ms | 3.9 ms | 104 ms |
| Overwrite | 4.9 ms | 17.7 ms | 39 ms |

The slowest GET was in the second of the freeze. It matches the batch hedge delay, which starts at
its upper bound of 100 ms and adapts slowly when large reads are rare.

## Not done

- The first round of a ranged read fetches a block from each of 8 owners, even for one byte: the
  layout of the object is unknown until the record arrives.
- If two writes of a new key overlap so that the higher one sees no other version, the lower one
  stays on disk until the next overwrite or checkpoint.
