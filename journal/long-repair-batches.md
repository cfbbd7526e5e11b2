# Repair in long batches, decoded in another rack

## Problem

A refill of video asked each source for 256 KiB, and rotated the sources with every request, so each source saw gaps and sought for each request.
The destination received 8 bytes per rebuilt byte. With 12 racks, all destinations of a rebuild share one uplink: 104 TB for a disk of 13 TB (calculated).

## Measurements

All figures are **modelled**: `./dev bench refill`, with 12 real nodes on `bench/disk_model` (8 ms per seek, 200 MB/s), a fast directory, and a page cache of a tenth of the pieces.
The files were on tmpfs, and the 32-core machine had a load of 25 to 65 from other work, which lowers the rates but hardly the disk times. The swap keeps the fast
directory, so only pieces on hard disks are rebuilt. A long refill has the lower of the two rates.

| Alternating runs, seeds 1 to 3 | Decoded, MB/s | Written, MB/s | Source disk ms per MiB | Seeks | MiB received |
|---|---|---|---|---|--:|
| Before | 46, 45, 46 | 48, 56, 81 | 154, 153, 159 | 12.1, 12.0, 12.8 | 8.01 |
| After | 174, 128, 163 | 149, 113, 146 | 56, 53, 55 | 1.7, 1.4, 1.7 | 1.00 |

The aim of 150 MB/s is narrowly missed. The hard disk idles between two cold segments, while the log is scanned and the index is flushed.

The gain of each change was measured earlier, with 40 videos, a fast directory of 1 GiB or less, one write in flight, and only the rate of the writes. Each row is one run, unless it has a range.

| Variant | MB/s | Source disk ms per MiB | Seeks | MiB read | MiB received |
|---|--:|--:|--:|--:|--:|
| Before, 3 runs | 42 to 44 | 179 to 192 | 15 to 16 | 11.6 | 8.01 |
| All changes, 3 runs | 95 to 127 | 58 to 60 | 1.9 to 2.3 | 7.7 to 8.4 | 1.00 |
| All, but batches of 256 KiB | 40 | 161 | 12.8 | 11.2 | 1.00 |
| All, but batches of 4 MiB | 112 | 69 | 3.3 | 8.0 | 1.00 |
| All, but the destination decodes | 73 | 58 | 2.0 | 8.0 | 8.01 |
| All, but cold segments in runs of 2 MiB | 73 | 61 | 2.4 | 8.0 | 1.00 |

A second run in flight raised the writes from 122 to 155 MB/s with a fast directory of 4 GiB, by a timing that ended up to one run early. With 1 GiB it showed no gain (99 and 105 MB/s).
A batch of 8 MiB would need 1 seek per MiB, but cold segments of 48 MiB split the pieces.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Batch size | 8 MiB, in ranges of 16 rows | 4 MiB misses 60 ms. An earlier trial that only raised the constants stored nothing: by reading, `validate_blocks` rejects a range of over 16 rows |
| Hedging | On silence or after 2 s, for long batches only | A long batch normally takes over 200 ms, so the old rule read 11 sources instead of 8. Short batches keep it, because a barrier may wait for them |
| How many sources a hedge asks | All 3 spare ones | Replacing only the stalled ones chose another stalled disk in `SourcesWithStalledDisksAreReplaced` |
| Who decodes | A random one of the batch's first 8 available sources | A decoder holds 64 MiB per batch. At the destination, that memory allows 2 batches at a time; spread over the sources it allows 7 |
| What the destination believes | Complete ranges that match the writer's checksums | A proof of loss deletes former owners' pieces, so only the owner makes it. A crashed writer's stage costs its lookups twice |
| Small pieces of a catch-up | Decoded by the destination | Their cost is CPU time per piece, which a further hop only raises |
| The destination's writes | Runs of 16 MiB while no client reads, two at a time | Synced runs of 2 MiB limit a hard disk to 116 MB/s (calculated) |

A decoder reads its own block through its own RPC server. That saves code, and costs a loopback copy of an eighth of the bytes.

## Why Reed-Solomon stays

A prototype of a Clay code with 8+4 and 11 sources, on ISA-L, decoded all 793 patterns of up to 4 erasures.

| Per repaired MiB | Reed-Solomon in long batches | Clay |
|---|---|---|
| Network MiB in all (calculated) | 8 | 2.75 |
| Network MiB into the destination's rack | 1 | 2.75, or 1 with a decoder |
| Source disk ms, with pieces of 1, 4, 16 and 64 MiB per stripe (modelled) | 106, 58, 46, 43 | 127, 61, 39, 24 |
| Repair CPU ms (measured) | 0.68 | 0.68; 2.0 with only 8 sources |
| Encoding CPU ms per MiB of object (measured) | 0.17 | 0.40 |

Clay's reads are fragmented, so it saves disk time only from stripes of about 128 MiB. Its saving needs all 11 sources, so a leased rack removes it. The uplink, which was
the bottleneck, is relieved further by the decoder. It would also more than double the cost of encoding every upload, and need a second layout.
