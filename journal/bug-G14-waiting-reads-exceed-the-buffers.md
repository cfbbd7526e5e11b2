# G14: reads without a quorum exceeded `--buffer-memory`

**Found by** a model-made review of the manual, which had it as a caveat.

**Symptom.** With 5 of 12 nodes frozen, 4,000 simultaneous GETs of 1 MiB took a gateway without a cache to 3.5 GiB, against a bound of 2 GiB (two runs). With 0 or 2
frozen nodes it stayed below 0.9 GiB.

**Cause.** A GET reserves 128 KiB until it knows the size, and held the first rows of 7 owners while it waited for the eighth.

| Option | Outcome |
|---|---|
| Reserve 1 MiB | By reading: an eighth of the concurrent small GETs |
| Above a count or a byte limit, read the record first | By reading: an overload would double the requests to the nodes |
| Discard blocks over 16 KiB while 5 owners have been silent for 500 ms | The first fix: 1.4 to 1.7 GiB in three runs, and every GET succeeded after the thaw. The blocks of the first 500 ms still had no reservation |
| Reserve when the first large block arrives; without memory, discard the blocks and wait | Added. A small GET pays nothing, and a large one no round trip while memory is free |

**The same mistake elsewhere.** A slow download reserves 64 KiB, but held up to 7 blocks of that size while it waited to decode a row. It now reserves
the row likewise, and waits without a timeout, because its response has begun.

Peak resident memory of a gateway without a cache, while 5 of 12 nodes were frozen for 2.5 s (one run each; every GET succeeded):

| Load | `buffer_memory` | First fix | With the reservation |
|---|---|---|---|
| 1,000 GETs of 1 MiB, sent at the freeze | 512 MiB | 737 MiB | 370 MiB |
| 600 paused downloads of 4 MiB that resume at the freeze | 128 MiB | 345 MiB | 103 MiB |

**Tests.** `ReadTest.KeepsNoBlocksWhileItWaitsForUnreachableOwners` and `ReadMemoryTest`.

**Cost.** A read without memory fetches its rows again, or gets `SlowDown` after 5 s. The reservations have 1/32 of the buffers, which the large uploads
lost, and borrow from both large pools. A pool of their own is needed because a read that waits for one already holds space of the other pools.

**A regression.** At first every waiting read polled, so new reads overtook it, and only the downloads lent space. With 400 paused downloads on modelled hard
disks, an independent model-run test saw 10 to 15 of 5,000 small range reads get `SlowDown`. Reads now wait in order (`NewReadsDoNotOvertakeAWaitingOne`).
