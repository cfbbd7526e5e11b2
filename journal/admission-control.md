# Admission control and the memory of downloads

## Problems

At five times the sustainable load, the excess timed out, and uploads were rejected midway. Each download reserved 10 MiB
for its whole duration, so 153 slow viewers exhausted a gateway and blocked its uploads.

## When to refuse

A refusal is a failed request for a client that does not retry, and a rack's return can stall requests for over a second.
So the signal is a queue that stays: in eight consecutive intervals of 500 ms, most completed requests were late. A stall
makes only the interval after it late, however long it lasts.

| Option | Why not |
|---|---|
| A fixed concurrency limit | The right one is 20 per thread on hard disks, and 1,000 on flash |
| Refuse when the requests in flight exceed 1 s of throughput | It refuses during every stall of 1 s |
| One target of 100 ms | A healthy write to a hard disk takes that long |
| One target of 1 s | A client with 8,000 connections then queues on its own side at 200 ms, and never gets `SlowDown`. Hence the second target above 1,024 requests per thread |

The limit starts from Little's law, and then falls by a fifth or rises by a tenth per interval. Reads and small writes have
separate limits, because saturated writes leave cached reads fast. The cost of an admitted request is one comparison, one
read of the clock and four counters.

At first only a completion could end the limit, so it outlasted any idle time. A model-made review found that: a minute after an
overload, the queue model refused 159 of a burst of 200. The first request above the limit now ends a limit that has expired.

The latency of a large upload follows its size and its client, so only the memory budget limits those. Its wait of 5 s falls
to 50 ms after a timeout. With these rules alone, the first 4 to 6 s of an overload were queued, not refused.

Measured with `./dev bench overload` on 12 nodes, on a busy machine. A preloaded library capped each node's writes, so the
disks and not the processors were the limit. One run each:

| Objects | Cap per node | Peak | At 5 times the peak | Median response, refusals included |
|---|---|---|---|---|
| 4 KiB | 2 MB/s | 1,230/s | 1,236/s | 2 ms |
| 8 MiB | 4 MB/s | 4/s | 5/s, in waves of 96; the cap allows 3.8/s | 59 ms |

## The start of an overload

A stall and an overload both make the queue grow, and no threshold on its length or age tells them apart early. Their causes differ:
in a stall the completions fall, and in an overload the arrivals rise. `SurgeDetector` therefore compares the arrivals with the best
recent rate of completions.

| Option | Outcome |
|---|---|
| Fewer or shorter intervals in the rule above | Not built. The queue after a stall of 1.3 s is late for seconds while it drains |
| Arrivals above 1.5 times the best rate, for three intervals of 100 ms | Not enough, by reasoning. If a quiet gateway with a latency of 300 ms gets a new client, its best rate is only the earlier demand |
| The same, counting only intervals in which requests of the surge complete | **Chosen.** In the queue model, the first refusal comes within 500 ms at capacities of 100 to 10,000 requests/s |

The requests of those first tenths of a second still queue, for up to 2 s in the model, and succeed. An overload that comes from a
loss of capacity is a stall to this rule, and is refused after 4 s as before.

A wait for buffers now predicts its length from the rate of its queue. It assumes at least one turnover of the pool since the queue
formed, so it gains nothing if an upload takes much longer than 5 s.

A request whose client has timed out used to be executed all the same. The gateway now looks for a closed connection before the
signature and after the wait for buffers. A half-close looks the same, so the request must also be 1 s old; `TCP_INFO` gives that age,
and is read only for closed connections. We do not cancel running requests: a cancelled write leaves a staged record, which slows the
validation of its key for hours. S3 requests carry no deadline, so there is none to pass on to the nodes.

## Overload of the processors

`./dev bench overload` on 12 nodes without caps, on an otherwise idle machine with 32 cores. These are single runs of 4 to 8 s. The
latencies count from the scheduled start, so they include the wait for one of the generator's connections.

| Objects | Gateway threads, connections | Peak | Second half of the overload | First refusal | Median response |
|---|---|---|---|---|---|
| 4 KiB | Default, 16,000 | 18,256/s | 111% | First second | 1.9 s |
| 4 KiB | 2, 8,000 | 8,329/s | 57% | Fifth second | 2.9 s |
| 16 MiB | 1, 1,000 | 14/s | 48% | Tenth second | 4.4 s |

The last two miss the goal, and we have not tested these explanations:

- With two threads, the generator's connections are all busy after 240 ms. The arrivals then equal the completions, so the surge ends
  before it is recognized. Once refusals begin, they take the CPU that the admitted requests need.
- One thread with all of the buffers admits 96 uploads, each of which then takes 7 s. That is longer than the run, so its goodput says
  little. It is also longer than the wait for buffers, so the prediction refuses nothing.

## Downloads

10,000 viewers leave about 200 KiB of the default 2 GiB to each, which is less than a row. A download now has a window
that doubles and halves between one block and 10 MiB. While half of the pool is free, it is at least 2 MiB, as a fast
download needs. Otherwise it is 200 ms of the client's recent rate. A window of one block reads one owner per request, so
the requests per byte stay the same. The first read fetches 1 MiB before the size is known, and its rest is then dropped.

Waiting for a writable socket before each fetch would need no memory between fetches. We did not build it, because it needs a
new operation in every kind of stream, and the window suffices.

`./dev bench viewers --no-gateway-cache --duration 12`, on an otherwise idle machine with 32 cores, one run: all 10,000 viewers
of 100 objects kept 2 Mbit/s with the right bytes. The gateway's resident memory peaked at 1,315 MiB, and the slowest of 91 uploads
of 4 MiB took 0.14 s. The data was in the nodes' page caches. From hard disks, each such viewer costs four reads of 64 KiB per second,
because no node reads ahead for it yet.

## Small ranges

The first round of a read asks 8 owners for the record, and each read its block of the row. An owner that holds no byte of a
small range now sends its block only from the page cache. A range of 4 KiB reads 1 disk instead of 8. If that owner is down,
the read takes a second round trip.
