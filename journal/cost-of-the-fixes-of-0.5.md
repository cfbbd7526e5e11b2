# What the first fixes of 0.5.0 cost, and what they left

## The main job

`./dev bench maintenance-cycle --nodes-per-rack 20 --rate 35000`, alternating, on an otherwise idle machine with 32 cores: 092b771b, and a2184b16, which has the tickets, the cluster's clock and the other fixes. No fix was timed alone; each bug's file counts its rounds and bytes.

| Seeds 201; 202; 203 | 092b771b | a2184b16 |
|---|---|---|
| Worst window's p99, ms | 385; 467; 508 | 295; 182; 967 |
| Median window's p99 of writes, ms | 117; 71; 162 | 135; 78; 203 |
| Plan moved | 33%; 81%; 51% | 46%; 89%; 36% |
| Back to 12 pieces, s | 8.8; 6.8; 7.4 | 6.9; 6.0; 7.9 |
| CPU us per request, whole machine | 587; 588; 595 | 563; 593; 605 |

Every run kept 34,970 requests/s or more, with no failed request, nothing rebuilt and a passed audit. None counts, because each moved under 90% of its plan. The host stole up to 2.2 cores with seed 203.
The runs vary too much to rank the two commits. The median window's writes were slower in all three pairs, by 7 to 41 ms, so that may be a cost.

The costs that are certain are on contended keys ([H111](bug-H111-ordered-writes-slow-a-keys-puts.md), [G106](bug-G106-contended-copy-to-the-same-key.md)) and in lifecycle passes that keep many versions ([L105](bug-L105-lifecycle-removes-current-version.md)).

## Checks after the last fix

| Check | Result |
|---|---|
| The model-run testers' scripts for lost data and wrong answers | 54 of 63 pass. Six of L103 fail, and one each of L104, L114 and L115 |
| Those for security | 22 of 22 |
| Those of H101, G101, G103 to G105, O101 and O103 | 17 of 18. G103's lost version fails |
| [Random histories](random-histories.md), three new seeds on each kind of bucket | 260,859 operations in 315 rounds with no violation, also without the exemption for L101 |
| `./dev demo` | It counts, with no error |

## Not done

- L101's rest needs a rebase and disputed reads, whose model still lacks checkpoints and versioning.
- Two scripts of L103 show documented limits for which no fix was tried: a held upload whose signer's clock is ahead, and one with ffmpeg's `User-Agent`.
- The remainders that only earlier bug files and the limits of the guarantees name were not taken up, except L39, L46, M37, G23, the read-back of moves and a 404's marker headers.
- No second tester has read the last corrections: of the reserved version ids, of reads with 8 owners, of null markers on a full cluster, of the commit in transit, and of writes that wait at a quota. The first testers' scripts pass.
- Two weakened tests are not restored: `NodeDoesNotPaceAHighRateOfWrites` keeps 4,096 keys, and H1's deletion still adds space first.
- The types and fields of feature version 5 are pinned only at the release.
