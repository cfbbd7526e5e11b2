# Long runs: the layout of large blobs

## Problem

Rows of 8 x 64 KiB put every range on 8 disks. On modelled hard disks (8 ms per seek, 200 MB/s, a page cache of a tenth of the data), a range
of 8 MiB took 33 seeks and 353 ms of disk time. That is 5,700 viewers of 8 Mbit/s for 240 disks. The targets were 30,000, and 20,000 with a rack stopped.

## The length of a run

Calculated. A range of 8 MiB takes 42 ms to transfer. With a rack stopped, a twelfth of the runs is read from 8 disks.

| Run | Seeks | Viewers | With a rack stopped | Stripe in the gateway |
|---|--:|--:|--:|--:|
| 1 MiB | 9 | 17,700 | 10,200 | 8 MiB |
| 4 MiB | 3 | 30,500 | 17,700 | 32 MiB |
| **8 MiB** | 2 | 34,700 | 20,100 | 64 MiB |
| 16 MiB | 1.5 | 37,300 | 21,600 | 128 MiB |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The format | A permutation of the blocks within a stripe. Rows, checksums and the store are unchanged, so repairs, moves and audits needed no change | Streaming each data slot at once, with incremental parity. It halves the memory, but a block carries the checksums of its whole row, which are not known until the stripe ends |
| The end of a blob | Shorter runs of whole blocks, and the partial row as in layout 0. Its under 512 KiB cost 8 seeks | Runs of exactly an eighth, after which no batch or cached row is aligned to a block |
| Memory | Free memory of the large uploads, at most 5/8 of their pool, without a wait. With 12 threads and the default 2 GiB, one upload per thread gets runs of 4 MiB, and the thread then admits 3 large uploads instead of 7 | A pool of its own, which raises the bound or shrinks that of the downloads |
| One seek for a run that is fetched in batches of 1 MiB | The first request names the rows to prefetch into the owner's page cache | Batches of 8 MiB, which 10,000 viewers cannot hold in a gateway. `posix_fadvise`, which the kernel caps at its read-ahead size |
| The first round | It returns no blocks of a run, which costs one round trip | The owner of the run would delay the quorum by 50 ms, and be hedged |

## Results

Modelled, with `./dev bench ranges` on 12 nodes and 12 objects of 192 MiB, one run each. The machine was saturated, so only the counts matter.
The page cache serves about 7% of the bytes.

| Upload | Seeks for 64 KiB, 1 MiB, 8 MiB | Bytes read per byte of 8 MiB | Viewers | With a rack stopped | One download, MB/s |
|---|---|--:|--:|--:|--:|
| Release 0.3 layout | 10.4, 17.4, 32.8 | 2.17 | 5,698 | 3,655* | 287* |
| PUT, 2 gateway threads: runs of 8 MiB | 0.9, 1.1, 1.9 | 0.93 | 37,268 | 20,058 | 362 |
| PUT, 12 threads: runs of 4 MiB | 0.9, 1.2, 2.8 | 0.92 | 33,017 | 19,932* | 386* |
| Parts of 8 MiB | 1.0, 1.9, 8.7 | 0.90 | 18,691 | 12,704* | 243* |
| The same, re-encoded on 8 nodes at once (8 objects) | 0.8, 1.1, 2.6 | 0.88 | 34,606 | 17,701 | 352 |

The marked figures are from an earlier benchmark, which stopped only one rack and downloaded once. With 12 objects, the slots of that rack decided the result: the second row had 18,985 and 22,754 in two runs.

Measured on the same saturated machine, in three alternating runs against release 0.3's layout, without the cache:

| | Before | After |
|---|---|---|
| `large-put`, 8 connections, MB/s | 678, 617, 548 | 847, 618, 646 |
| `large-get`, 8 connections, MB/s | 1,354, 1,336, 1,363 | 1,556, 1,674, 1,583 |
| One upload of 256 MiB, s (`./dev bench large-object`) | 1.03, 0.99, 0.92 | 0.51, 0.49, 0.47 |
| MD5 of those bytes alone, s | 0.42, 0.43, 0.42 | 0.43, 0.40, 0.42 |

The upload's gain is that of hashing on another thread; the layout was not timed without it. The hasher shares the encoder's buffers, so it may lag by a whole
stripe. The owners therefore store the last stripe while it finishes. The result is 13 to 22% above MD5's time, and the target was 10%.

## Wrong guesses

- **Silence of 100 ms as a reason to decode.** A connection is pinged only after 200 ms, so a node that waits for its disk looked frozen. With slow disks, each read fetched 13 blocks instead of 1. It is 300 ms now.
- **The usual hedges among the 8 sources of a decoded run.** Their delay is at most 100 ms, and each source reads for 50 ms. They raised the seeks with a rack stopped from 3.3 to 3.7, and cost 3% of the viewers.
- **Prefetching later runs only while the download waits.** One download fell to 205 to 214 MB/s. The distance now follows its rate.
- **Small fast directories.** At 128 MiB, cold segments have 8 MiB and cut most runs: 2.8 seeks instead of 1.9. At the usual sizes they have 256 MiB.
- **That a burst keeps a run contiguous.** Concurrent stripes interleave in the log, and a cold segment ended within each of them: 3.3 seeks and 16,111 viewers in the last row.
  A demotion now takes a run's extents from the later log segments too. It probably still cuts the runs that are incomplete at that time.

## Not done

- The gateway caches a row of a run only if one fetch covers it, so a small hot range stays in its owner's page cache.
- Without a fast directory, concurrent uploads interleave their stripes in the log. The seeks of that case were not measured.
- A range that is decoded takes 64 steps of 128 KiB. Beside a refill, its p99 was 143 to 244 ms against 91 to 102 ms, before the change of the hedges.
