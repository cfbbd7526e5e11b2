# Swapping 15 disks in a week

A new disk was refilled by decoding. Its groups have 11 pieces for the 35 hours that 12.5 TB take at 100 MB/s, so the swaps of
12 racks ran one after another.

| Option | Outcome |
|---|---|
| Refill two racks at once | Rejected by arithmetic: 6 waves take 8.7 days, and writes have no slack during all of them. |
| Mount the new disk beside the old one | One copy, and it works with `node drain`. It needs a spare bay, so it cannot be the default. |
| Drain, swap the empty disk, and rebalance | Chosen. It copies each piece twice, but no group loses a piece, so all swaps run at once. |

In the simulated customer week with 16 TB disks, 15 swaps in 12 racks began at hour 9, and ended by hour 117. The expansion
onto a 13th rack and the rebuild of one lost disk ran beside them, and nothing else was rebuilt. The week moved 503 TB at a
throttle of 2 GB/s. The default throttle of 700 MiB/s moves 444 TB in a week, so a week with both needs a higher one. The model
now also limits each source to 100 MB/s, since a drain reads one disk.

The first run finished no swap. The 15 drains were planned at the same instant, each on a map without the others, and the last
plan replaced the rest. The leader now plans and commits one drain or start at a time.
