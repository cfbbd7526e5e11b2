# What the restructuring and the fixes of 0.4.0 cost

**Question.** The split of the request paths, format 4, the order of arrival, the date rule and the gateways' pings must not raise the
main job's CPU time per request. They were measured together, against 4c48f4f, in alternating runs on an otherwise idle machine.

## The maintenance cycle

240 + 20 nodes at 35,000 requests/s, with the seeds 51, 52 and 53. The CPU time is the mean of the busy cores, load generator included, over the rate.

| | 4c48f4f | 2050e03 |
|---|---|---|
| CPU us per request | 686, 657, 634 | 650, 654, 622 |
| Worst window p99, ms | 401, 123, 573 | 182, 852, 623 |
| Plan moved | 99%, 99%, 50% | 93%, 92%, 52% |
| Back to 12 pieces, s | 15.3, 14.2, 15.4 | 14.1, 15.0, 14.4 |
| Disk requests/s, highest window | 46,400, 46,900, 46,800 | 55,200, 55,800, 55,500 |

No request failed in any run. The CPU time did not rise. The worst windows follow the disk's slow periods in both commits, so they
neither show nor exclude a change of the p99.

The disk gets 19% more requests, and the rebalance of the two runs that count moved less. The probable cause is the deleted sync shortcut for ext4 without a
journal, which the test machine has and a deployed daemon refuses. We did not measure that change alone.

## Closed loops on 12 nodes

Medians of three runs of 5 s without the gateway's cache.

| | 4c48f4f: requests/s; CPU us of the gateway, the nodes | 56d6197 |
|---|---|---|
| small-get | 86,948; 107, 81 | 84,851; 109, 84 |
| small-put | 22,525; 296, 505 | 21,673; 303, 500 |
| archive-mix | 28,081; 354, 341 | 27,910; 358, 353 |
| large-get | 800; 14,535, 7,407 | 809; 14,547, 7,456 |
| large-put | 76; 58,522, 35,021 | 66; 58,255, 30,599 |

small-get loses 2.4% and small-put 3.8%, and in both every run is below every run of 4c48f4f. The others are within the spread: large-put had 63 to 94
requests/s before. No profile has located the 5 us of a small read.
