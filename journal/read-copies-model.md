# Read copies that the witness vouches for

A design with a model, [`read_copies.pml`](../tests/models/read_copies.pml). [Another entry](read-copies.md) has its implementation and its speed.

## Problem

A gateway's cache miss asks 8 owners. A **home** is an owner that keeps a whole copy of a small object, so a miss could be one call.
But a home may miss any write, because a write needs only 10 of 12 owners. And the [witness](witness.md) confirms only a version that
the same gateway has validated, because a `CleanMark` is a time of that gateway's own counter.

Two earlier randomized models do not cover this. That of the witness checked today's cache: the announcement after 7 stage replies, the staged check, feed restarts,
map confirmation, voter changes, seal checks and lost disks. That of an ordered commit log checked read copies (240,000 seeds, no violation; serving a copy by key
instead of by write id fails). There a home knows the key's version from the log, which today's protocol lacks.

## Rules

Express the clean mark in the monitors' positions, so that every process can check it. A **mark** has a version's tag, a `witness_epoch`, and
at most one `FeedCursor` per voter. Each cursor states, by itself and permanently:

> No higher version that can still take effect was announced to this monitor process before this position.

So a mark can be delayed, duplicated, stored, or served by a former home. Marks of the same tag and `witness_epoch` can be combined per monitor.

| | Rule |
|---|---|
| C1 | A gateway takes the cursors **before** it sends its requests to the owners. They come from its feeds, or from the replies to its announcement |
| C2 | It makes a mark if 6 synced owners reply, their highest tag is the version's, and none has a staged write of the key. The replies may be those of a validation, a full read or the version's own commit |
| C3 | It sends the mark only once the version is on 8 owners: saved, or returned by a read. The home attaches it only to the copy with **that tag**. A copy that arrives with the stage has no mark |
| C4 | A feed is **clean** for a cursor if it is of the same monitor process, starts at or before the cursor, and has no announcement of the key's hash at or after it |
| C5 | A home follows the feeds too. It advances a cursor to the end of a feed that is clean for it, and never otherwise |
| C6 | A gateway serves the copy if a majority of the voters' feeds are clean for the mark, and have answered a round that began after the read. The round and the call to the home may overlap. As today, the round needs its map confirmation and seal check, and the mark's `witness_epoch` |
| C7 | Only C1 to C3 create a cursor. A confirmation by the other monitors does not, neither at the home nor in the gateway's cache |

If C6 fails, the gateway validates the copy at 6 owners, as it does a cached version, and sends the home a new mark without the bytes.
That too requires a version that is known to be on 8 owners.

**Argument.** Let a higher version take effect before the read begins. One monitor of the read's majority received its announcement before the round.
If that was at or after the cursor, the feed is not clean. It was not in the range that C5 skipped. If it was before C1's cursor, 7 owners had the stage by then, and one of C2's 6 showed it.

### Messages and state

| Where | Needs |
|---|---|
| `ReadMark`, new | `tag`, `witness_epoch`, and a list of (`monitor`, `process_id`, `position`). Use the tag, since a revision shares its base's blobs |
| Reading a copy, new | The reply has the record, the bytes, whether the version is known to be on 8 owners, and an optional mark |
| Storing a copy, new | The record, optional bytes and an optional mark. It needs no reply and no sync |
| `ProbeResponse` | The `FeedCursor` after the probe's announcements. An earlier cursor is safe, but the writer's own announcement makes it dirty |
| The replies to a commit and to a full read | `is_synced`, the highest tag and `has_staged_writes`, including `may_lack_stages`, as in `GetTagResponse` |
| `PollFeedRequest` | No change for gateways. To filter by a home's groups, the reply needs an explicit end position, and an announcement needs the placement hash, which `KeyHash` lacks |
| `AnnouncementFeeds` | Per feed: its start position, and per slot the position after the last announcement. Today all feeds share one table of local times |
| A gateway's cache entry | The mark's cursors, until the gateway validates the version itself (C7) |

A home should apply C5 eagerly: an announcement removes that monitor's cursor from the copies with its hash, and all other cursors are implicitly the feed's end.
A mark that arrives **behind** the home's feed must first be checked against the announcements that the home has already consumed.

## Counterexamples

Each macro removes one rule. Version 0 is in the copy, and version 1 is being written. Unless noted, a read returns 0 after 1 has taken effect.

| `WITHOUT_` | Rule | Trace |
|---|---|---|
| `CURSORS_BEFORE_VALIDATION` | C1 | The owners reply. The write is staged and announced. The cursors are taken after the announcement |
| `OWNER_QUORUM` | C2 | Only the home is asked. It has missed the stage, and the announcement precedes the cursor |
| `STAGED_CHECK` | C2 | The writer stops between its announcement and its commit. A mark is made, and then a delayed commit or a write-back completes the write |
| `SAVED_VERSION` | C3 | One owner has committed 1, and the other never got the stage. The read returns 1, which a later full read can miss |
| `VERSION_IN_MARK` | C3 | The mark of 1 is attached to the copy of 0 |
| `PROCESS_ID` | C4 | The monitor that has the announcement restarts, and its empty feed counts |
| `GATEWAY_FEED_START` | C4 | The gateway's feed starts after the announcement, since the monitor has dropped its cursor or the gateway is new |
| `HOME_FEED_START` | C5 | The same at the home, which advances the cursor over the announcement |
| `ROUND_AFTER_READ` | C6 | The round precedes the whole write |
| `MONITOR_QUORUM` | C6 | The only feed that counts is outside the announcement's quorum |
| `OWNERS_FOR_NEW_CURSOR` | C7 | The announcement has reached only monitor 1. Monitors 0 and 2 confirm the copy, which gets a new cursor of monitor 1. The announcement reaches monitor 2, and a read counts 0 and 1 |

## Options rejected

| Option | Reason |
|---|---|
| Trust the home's own index, and the feeds since the home's reply | `OWNER_QUORUM`. An announcement can precede any window, because a commit can be delayed |
| Convert a confirmed mark into today's `CleanMark`, or renew it after a monitor's restart without the owners | `OWNERS_FOR_NEW_CURSOR` |
| Marks that never advance (no C5) | Safe, but a gateway's slots fill up. Calculated for 5,000 writes/s and the maximum of 4 million slots: 7% of the marks are falsely dirty after 1 minute, and 51% after 10. A new gateway could use no earlier mark |
| The home runs a round for each read | Not modelled. The round follows the call instead of overlapping it, and every node polls every few milliseconds |
| The writer invalidates the homes before it commits | Not modelled. A frozen home stalls writes, or safety depends on a lease's clock |

**Costs, calculated.** With a poll every 100 ms, 240 homes add 2,400 polls/s per monitor. Unfiltered, at 5,000 writes/s, each monitor sends them 9.6 MB/s.
A copy needs the owners again once it has lost 3 of its 5 cursors: after a rolling restart of the monitors, a new `witness_epoch`, or an absence of its
home for more than 65,536 announcements (13 s at that rate). Its next read then takes 6 calls, and one of them reads data.

## The model

It has 3 owners, for which the quorums of 7, 6 and 8 are all 2, and 3 monitors with a quorum of 2. That keeps the intersections that the rules use:
7 + 6 > 12, 8 + 6 > 12 and 3 + 3 > 5. A write takes effect when the read quorum has committed it. A read must return a version that was
the highest such one at some time during the read, so it is linearizable with the reads at the owners too.

Marks and reads repeat without limit. The home may lose its copy, return to the old one, or miss any message, and any feed may start at any position.
A crash of the writer is the absence of further steps.

Measured with Spin 6.5.2 and the options of `test_models.py`, on one core of a busy 32-vCPU machine. Each search was exhaustive, and found no violation.

| `WRITE_COUNT` | `MAX_RESTART_COUNT` | `MAX_OTHER_KEY_COUNT` | States | CPU time | Memory |
|--:|--:|--:|--:|--:|--:|
| 1, the test | 1 | 1 | 2,949,018 | 16 s | 381 MB |
| 1 | 2 | 1 | 13,160,398 | 75 s | 1,239 MB |
| 2, concurrent | 0 | 0 | 4,667,591 | 33 s | 561 MB |

The removals fail after 598 to 806,898 states. `-DEXPECT_SERVED_OVERWRITE` shows that the result is not vacuous: a read serves the new version in a run with a restart.

The first model, which stored the home's reply and each feed's start in the reader, had not finished at 6 million states. Choosing both at the end of the read, and
repeating the read instead of stopping, made it fit. A breadth-first search for the shortest traces found none within 8 million states.

**Left out:**

- Two writes together with a monitor's restart, and three writes.
- Validations or reads that use different quorums in one run. Symmetry justifies the fixed quorums only for one of each.
- Changes of the map and the voters, recoveries and seal checks. C6 keeps today's rules, and that they suffice for a mark from another process is only argued.
- The loss of an owner's records, and its sync. A replaced home loses its copy, but the owners' records are durable.
- The fallback to 6 owners, and the gateway's cache, which holds a copy with a mark as a home does.
- The eager form of C5, filtered feeds, and the second home.
- Absent keys, collected tombstones, withdrawals, conditional writes, revisions, dates and checksums.
- Progress and hit rates.
