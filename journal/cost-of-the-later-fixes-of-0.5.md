# What the fixes from 18408e1a to f5c427b8 cost

They add stored tickets with versioning, a sync on the nodes for each change of the map, shares of the upload buffers, and a check of a file's length at each append. Each bug's file counts its own cost.

## The main job

`./dev bench maintenance-cycle --nodes-per-rack 20 --rate 35000`, alternately on one machine with 32 cores. All six runs count, with no failed request, nothing rebuilt, a passed audit, and over 99% of the plan moved. None keeps 50 ms.

| Seed | Worst window's p99, before | After | Median window's, before | After | Back to 12 pieces, before | After |
|---|---|---|---|---|---|---|
| 601 | 438 ms | 178 ms | 94 ms | 73 ms | 6.9 s | 5.3 s |
| 602 | 174 ms | 172 ms | 51 ms | 80 ms | 5.4 s | 5.4 s |
| 603 | 209 ms | 795 ms | 57 ms | 266 ms | 5.8 s | 6.7 s |

The runs vary too much to rank the commits. In each, the worst window had slow syncs of the disk probe, and was not that of the rack's return. The last run also had 3.1 cores stolen, so we cannot tell the host's share from the commit's.

## The model-run testers' scripts

118 of 128 passed in one run beside the full tests.

| Scripts | Outcome |
|---|---|
| L103 (two), L104, L115 | They show limits of the guarantees and of dates. An independent review confirmed L103's argument only for a proxy that holds a whole connection; the other cases are fixed, but for a lost handshake |
| L114 | Open: 29 of 150 playlists were outdated |
| H106, 1,000 copies of one object | 4 nodes were marked down at a load of about twice the cores. It passed on a quiet machine. The first result is not explained further |
| H108 (three) | Their set-up puts nodes on a loop device in memory, which is now refused beyond loopback. All three pass on loopback addresses, which use no TLS |
| O101 | Its set-up failed in 2 of 2 runs. By calculation, it needs 9.5 MB of bucket names in keys, which exceeds the new limit of 8 MiB. So the fix has only its test in `test_monitors.py` |
