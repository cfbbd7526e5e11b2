# A compact index and record format

## Problem

A piece cost 300 bytes of index and about 670 bytes in all beyond its data. The goals for a 40-byte key were 100 and
250. A listing also made a lookup per key, and passed every deleted key: 14 s for 600,000.

## Where the bytes go

Counted from the layouts, for the write of `./dev bench node-scale`: a 40-byte name, an MD5 ETag and a content type.

| Part | Version 1 | Version 2 |
|---|---|---|
| Write id | 18 bytes as varints; three times in a record, and in each link, and twice in the key's row | 16 bytes, once per record and once per row |
| ETag | 33 | 16; now also in the key's row |
| Modification time | 9 | 3 to 4, as a difference from the id |
| Lengths of nested structs, and fields that are zero | About 25 per record | 2 to 3 bytes of flags |
| Name | In both rows and both log records | The same |
| Record header and block checksums | 2 x 16 + 52 | The same |

## Results

Measured on a loaded machine, with the files' sizes after a clean stop.

| Variant | Index | Log |
|---|---|---|
| Version 1, with Zstandard on the last level (500,000 pieces) | 220 | 427 |
| Version 2 (1,000,000 pieces) | 142 | 289 |
| The same with blocks of 16 KiB instead of 4 KiB | 136 | 289 |
| Version 2 with Zstandard at level 1 instead of 3 (2,000,000 pieces) | 160 | 287 |

Level 3 took 21% of the CPU time of a fill, so level 1 is used. The last row differs in its size too, so it does not show the
level's effect alone.

The larger blocks gain 4%, and doubled the memory of a serving node (397 MiB against 192), so they were dropped.

Both goals are missed: 142 and 431. The name, the id and the ETag are each in two rows, and the last two do not compress.

| Further step | Gain, by arithmetic | Why not |
|---|---|---|
| The write's row points into the log instead of holding the record | About 55 bytes of index | Each read, overwrite and pull would read the log for its record, and one corrupt log sector would lose it. |
| The write's row omits what the key's row has | About 25 bytes of index | A row could no longer be decoded alone, and each pull would read two rows in different orders. |
| The committed record refers to the staged one | About 55 bytes of log | An index rebuild must restore a version from any one of its records, since compaction deletes the other. |

The checksums and the two headers alone are 84 of the 150 bytes that the goal leaves for the log.

## CPU time and scale

`./dev bench store`, in microseconds on the event loop: the median and range of 8 alternating runs, 3 of them alone on the
machine. The earlier benchmark had names of about 26 bytes, and this one has 40.

| | Before steps and version 2 | After |
|---|---|---|
| New key, per record | 6.5 (4.9 to 8.0) | 6.6 (4.7 to 7.7) |
| Read | 4.8 (4.0 to 6.2) | 5.2 (4.0 to 6.4) |
| Key state | 0.48 (0.35 to 0.74) | 0.76 (0.39 to 0.95) |
| Overwrite, per record | 10.0 (6.7 to 11.1) | 8.9 (6.0 to 11.0) |

Writes did not become measurably cheaper. The lookup of a key's state may be slower, since its entry is now larger.

`./dev bench node-scale --pieces 2000000`, at a load average of 80 on 32 cores, used 631 MiB while filling and 212 MiB while
serving. It restarted in 76 ms after a clean stop, and in 1.9 s after SIGKILL.

## Migration

A second index beside the first would need twice the space and a switch. Instead the keys stay, and each value's first
byte names its format. The migration is then only a rewrite, which may stop anywhere, and nothing waits for it.

The property test, which now raises the format in some seeds, found an older fault under the new timing: a compaction's copy
restored a row of a blob that had been freed and then stored again with other rows. The bytes were right. A copy now
replaces only rows that are present.

## Deleted keys

| Option | Outcome |
|---|---|
| A flag in the key's row | No lookup per key, but each listing still reads 600,000 rows. |
| A second table of the live names | Another 45 bytes per piece. |
| Move the row of a saved tombstone to another prefix | Chosen. A lookup of an absent key checks the filters twice. |

The move leaves RocksDB a deletion marker per key, so files with runs of them are compacted at once. With
`./dev bench deleted-keys`, at a load average of 55 on 32 cores, the first key after 600,000 deleted ones took 54 ms
right after the last delete, and 10 to 17 ms in the next three seconds.

## 50 million pieces

One virtual machine of 4 vCPUs, three runs per cell, with cold caches. The fill took 48 minutes and 656 MiB, and left 135 bytes of index per
piece. The benchmark calls only the store, so neither the [fetch window nor the rate-based pacer](network-shares.md) ran. Times are in ms.

| Build | Pieces | Restart after SIGKILL | Sync | Catch-up | Barrier |
|---|---|---|---|---|---|
| 5931e3a | 2 million | 714 to 932 | 192 to 308 | 408 to 463 | 18 to 19 |
| | 50 million | 879 to 1,173 | 638 to 807 | 523 to 762 | 32 to 52 |
| With the prefetch, alternating | 2 million | 745 to 790 | 409 to 583 | 492 to 702 | 28 to 36 |
| | 50 million | 1,253 to 1,621 | 1,046 to 1,158 | 858 to 1,026 | 42 to 66 |

The later rows are slower, either from the host or because the prefetch runs during these first seconds. The two builds did not alternate.
In both, the catch-up and the barrier miss the goal of taking no longer than with 2 million pieces.

After this long fill, the log had only 150 bytes per piece, probably because compaction had removed staged records. That was not confirmed,
so the sizing uses the size before compaction.

## Common metadata

A table of common header names and content types, as in HPACK, takes the benchmark's content type from 24 bytes to 2 in each committed
record. By arithmetic, the log's 287 bytes become 265. Even with all further steps above, a piece would keep about 265 bytes in all.

## One record framing: not done

The segments, the write journal, the Raft log and the small state files each have a header of their own. All four are part of format
version 1, which must stay readable, and writable until an upgrade ends. A common framing would thus be a fifth.
