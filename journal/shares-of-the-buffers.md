# Each client's share of a gateway's buffers

**Problem.** Slow uploads of a client without a rate held all upload buffers of a thread (S105), and only clients with a rate had a share. That share in turn refused
the ten parts of one `aws s3 cp` after 5 s, although they were only waiting for each other (G107).

**Rule.** Every client that writes has a share. It gets a further buffer only while a margin stays unclaimed: the largest upload of the pool, plus an eighth of what the client holds, in whole uploads.
The first 16 waiting requests of a client wait for up to 45 s, as long as its running ones have received bytes, or one has started, in the last 5 s.

The options were compared by reasoning, and only the last row was built.

| Option | Verdict |
|---|---|
| Half of the pool, as for a user with a rate | Most deployments have one busy key, which would lose half of its concurrency. Users with a rate and unsigned writes keep that half: with an eighth, three of them would fill a pool |
| Abort slow uploads when another client waits | It uses the whole pool, but fails a correct upload on a slow link |
| Reserve only what has arrived | It lowers the cost of a slow upload by a constant factor, and uploads that wait for more memory can deadlock |
| A long wait for every request | An overload would be queued for 45 s instead of refused |
| A long wait only while the holders wait for their client | A gateway without free CPU looks the same. A count of 16 covers the concurrency of awscli and rclone, and bounds the queue |
| A margin of claimed, not of free space | The first draft tested the free space, as the old share did. GETs borrow from the small requests' pool while nobody is in its queue, so an overload of reads would have left each writer one buffer |

**Cost.** A lone client runs 12 instead of 14 large uploads in a thread with 341 MiB, and 4 instead of 5 with 128 MiB (calculated). A write takes one lookup in a map, and no allocation.
Under an overload of large uploads, up to 16 per client and thread are queued instead of refused.

**A fault of the first version,** which a model-run reviewer found. Stripes took 5/8 of the pool as before, and also enlarged the margin. With 170 MiB, one slow PUT of 200 MiB then blocked every other large upload of
its key, where three had been needed. The margin now comes out of the stripes' part, and ignores them. Long uploads run 2, 2, 4 and 5 at a time with 128, 171, 256 and 341 MiB, and the first keeps its stripe.
Only the second count is below that of 0.4.0, by one. `MarginOfAShareIsTakenFromTheStripesAndNotFromTheUploads` has these counts.

**Limit.** Programs that use one key are one client. Each further client can take most of what is left, so a few keys together still fill a pool.
