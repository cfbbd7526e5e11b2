# Reading moves and rebuilds in the order of the disk

A rebalance of small pieces ran at 0.2 MB/s on disks that were capped at 150 operations/s. The pieces of one group lie
between those of all the others, and the source read each piece by itself.

A source now sorts the up to 64 ranges of a request by their position. If its disk seeks, one read of at most 2 MiB covers
the ranges that are within 1 MiB of each other.

| How the source knows that its disk seeks | Outcome |
|---|---|
| It always reads the gaps | Rejected by arithmetic. With 256 groups, it reads 256 times the useful bytes from flash. |
| It times the first read of each request | Built and dropped. That read includes the wait in the disk's queue, and the other reads have to wait for it. |
| It times the spacing of the completions of the previous request | Chosen. A queue delays all of them equally. |

`hard_disk_transfer_test.cc` moves 2,048 pieces of 400 bytes from a node with 16 groups, on the modelled hard disk. The source
needs 559 reads, where one read per piece is 2,048. The first 8 requests arrive before any measurement, which accounts for
up to 512 of them. On the modelled flash, it reads less than twice the pieces' bytes.

The gain falls as the groups per node rise: with 200 groups, a read of 2 MiB holds about 15 such pieces of one group, by
arithmetic. Copying all moving groups of a source in one sweep would use every piece in that read. That needs the
destinations to advance together, and was not built. No rate on real disks was measured.
