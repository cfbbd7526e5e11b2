# Cluster simulation

## Problem

The protocol models treat map commits and repairs as atomic, and cover neither timers, LIST, several
groups nor liveness. The production code needed an independent check of the guarantees under faults.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| How to see a commit | A map observer in `MonitorOptions` | A subscriber sees a map late, after nodes have acted on it. |
| How to see the disks | The running node's store at every check; a `Store` on a copy after a power loss for down nodes, for samples and at the end | A copy replays the whole log, too slow for each of about 280 acknowledgements per seed. The copies catch a store that reports unsynced data as durable. |
| Oracle | Invariants on the disks, besides the history | With 10 of 12 pieces, a broken rule seldom changes an answer. Of the seven removed rules below, the history check reported only the write-back first. |
| Linearizability | A set of possible states per key, advanced at each response | Failed deletions have no identity and never end; a state counts them instead of enumerating them. It agrees with an exhaustive search on 50,000 random histories. |
| Converses | An operation must succeed if its quorum was unaffected | Checks after the faults alone would miss unavailability during them. |

## Defects found

| Symptom | Cause | Change | Test |
|---|---|---|---|
| A rebuild never finished, and up to 4 slots stayed unavailable (5 or 6 of the first 210 seeds) | A crashed writer left a staged write with 7 pieces, 4 slots that lacked it and one lost holder. It was neither decodable nor absent from 5 slots, so its repair was retried forever. | **Protocol rule changed:** for a write without a known version, holders that are down count among the 5 once 3 slots lack it. Such a write was staged on 10 only if a disk was lost besides those holders. The source of a move is still awaited until it is out. | `PartlyStagedWriteDoesNotBlockRebuild` |
| A lost node was never rebuilt although its rack had a spare (1 of 240 seeds) | A drain had put two pieces of the group in that rack, so the planner refused the rack. | The rack of the lost piece always qualifies. | `StaysInRackThatAlreadyHasTwoPieces` |
| Owners kept different records for good (1 of about 2,000 seeds) | A catch-up pulls from 7 owners. It missed a record that few owners had and that had already passed its slot in the anti-entropy ring. | An owner compares again when its successor changes or catches up. | The convergence check; no directed test |
| Parts outlived their upload (66 of 640 seeds) | Checkpoints did not collect parts whose upload had no open record. | Checkpoints collect them. | `collection_test.cc` |
| A PUT failed with 9 owners in a converged cluster (1 of 4,000 seeds) | Three nodes lost power after they had received the first message of a handshake. The gateway had nothing to send, so no reset came, and it waited 5 s on each half-open connection. | A first handshake gets 500 ms, and is then repeated on a new connection. | `PowerLossDuringHandshakeDelaysCallByLessThanOneSecond` |
| Owners kept different records until the next write (1 of 4,000 seeds) | A late commit removed a superseded write from two adjacent owners, which then compared equal. The second pulled the staged record back from its successor. Only a change of an owner's own records started a comparison, so nobody compared with the first again. | An owner whose records have stopped changing also compares with its predecessor. Doing so after every change would double the messages under load. | `OwnersConvergeAfterTwoOfThemRemoveStagedWrite` |

No seed has shown a wrong answer or the loss of an acknowledged write. After these changes, seeds 100,000
to 103,999 passed: 4.35 million operations, 136,000 faults, 17,824 grants, 47,575 switches, 999 switches
back, 21,254 rebuilds and 25,152 checkpoints. The rarest counted events were a rebuild that abandons a
holder (66) and an audit that finds a flipped bit (9). 64 seeds also passed under ASan and UBSan.

Two limits remain. While a barrier runs, only its owners count, so the failure of one of exactly 10
refuses writes until the node is marked down, even if another owner has become available. And a staged
write whose holders in 3 slots are lost for good can still block the repair of its group.

## Wrong guesses

These reports were errors of the simulator: a cached copy of the disk of a node that was stopping but
still acknowledging; two writes of one microsecond taken for each other; a grant checked against a group
that the node had left during the barrier; an audit started before the last writes had converged; and a
seed whose only fault, a power loss of the whole cluster every 150 ms, let no operation complete.

The check of a release demanded a version that a failed DELETE had superseded, after a checkpoint had
collected the tombstone. The previous holder had lost power before it collected, and still had both. The
check now has the same exemption as the other durability checks
(`RebuildOmitsVersionBelowCollectedTombstoneOfFailedDelete`).

## Liveness failures in 102,400 seeds

Ten seeds of a run at commit 5cd75ca failed a liveness or availability check. Each was replayed there with
a trace, and again with its change enabled at a virtual time, so that the schedule before it stayed the
same. All ten then passed.

| Seeds | Cause | Change |
|---|---|---|
| 215596, 234394, 242934, 265202, 265405, 272625 | The ring defect above. One staged record was missing on 2 to 6 adjacent owners, which had pulled its late commit or had never held it. Their successor pulled the staged record after the last of them had compared equal with it. | The comparison with the predecessor |
| 266014 | The handshake defect above. A handshake began at 1.6157 s, the node lost power at 1.70 s and restarted at 2.45 s, and the PUT failed with the handshake at 6.6157 s. | The first handshake of 500 ms |
| 243471, 290419 | The directory sync of a format failed, so the identity file was visible but not durable. The store created its index before its own directory sync, and a power loss kept only the index. Such a directory can be neither opened nor formatted. It held no data. | The store syncs the directory before it creates anything (`PowerLossNeverLeavesFilesWithoutIdentity`). The monitor had the same order (`ClaimIsDurableAfterKillOfPreviousClaim`). |
| 214228 | An error of the fixture, which assumed that one new node replaces a destroyed one. The new node first received another lost slot of both groups. Four spare nodes were draining, and the fifth was in a rack that already had two pieces, so the planner correctly found no destination. | The fixture adds another node if the replacement owns a slot in a group of the destroyed node. The convergence check is unchanged. |

The repeated handshake still waits 5 s. A peer that is silent for 500 ms and then loses power during the
second handshake is therefore ignored for that long. No seed has shown this.

## Releases and missing pieces in 102,400 seeds

Sixteen of the 26 failed seeds at commit 5cd75ca had two causes. Each seed was replayed with a dump of the
key's records on every disk.

### A failed sync, then a kill (product defect; seeds 211745, 283630)

At the end, an owner reported a piece that a copy of its disk lacked after a power loss. A sync of the log
had failed, which leaves the pages readable but clean. The writer truncates such a batch, but the process
was killed 0.8 and 1.8 ms later, before the truncation. The next process synced the segment, which wrote
nothing, and replayed the batch from the cache. A sync that fails during a start has the same effect.
The piece then counted toward grants and releases although it was not on the disk.

| Option | Verdict |
|---|---|
| Truncate after every failed sync | A kill can always come first. |
| Drop the cached pages before the replay | `POSIX_FADV_DONTNEED` is only advice. |
| Rewrite all that is replayed | Up to 256 MiB, or the whole log in an index rebuild. |
| **Rewrite the last batch in place, then sync** | At most 32 MiB after a crash, and nothing after a clean stop. A record is now limited to 24 MiB, which gives the bound. |

The map journal synced its loaded file in the same way and has the same fix. The Raft log already replaced
its file at each start. Tests: `LogBatchOfFailedSyncIsDurableAfterRestart` and
`MapJournalRecordOfFailedSyncIsDurableAfterRestart`; both fail without the fix. One gap remains: a full
copy-on-write file system can refuse the rewrite, and the node then starts with a plain sync.

### A release after a collected tombstone (checker defect; 14 seeds)

In each seed, the last acknowledged write lay below the tombstone of a DELETE that was not acknowledged.
A checkpoint had collected both, so the new owner rightly had neither. The previous holder had both:

| Previous holder | Seeds |
|---|---|
| Down, with a disk that does not reflect the collection, which changes only the index | 200722, 201919, 221392, 222408, 228577, 274264, 288181 |
| Down, with a lost index, whose rebuild restores both | 233278, 243747, 260555, 301667 |
| Down, with the copy of a move that lacks the checkpoint's mark | 281354 |
| Running after a power loss had undone the collection; only owners collect | 227169 |
| Running on an old disk | 280988 |

The first exemption was wider than these cases. It now applies only if the new owner lacks the version too,
so a version without its pieces is still reported. And a tombstone on a single owner had been enough to
exempt a key from all checks of pieces; each checkpoint now also requires that no undamaged owner's highest
version is below that tombstone.

## The second run of 102,400 seeds

With the fixes above, a stricter availability check and full disks as a fault, 3 of the seeds 200000 to
302399 failed, at commit 6eb9061.

| Seeds | Cause | Change |
|---|---|---|
| 213589, 297510 | Checker error. Bits were flipped on a previous holder just after the switch, and the replay after a power loss skipped the shard's records. The damage tracker forgets a previous holder at the release, before the check asks it. | A flip exempts the holder from that check, but only if it hit a segment and the holder's log has been replayed since. |
| 212160 | A disk had received records only by reconciliation, so its map journal predated the placement. It was replaced and later put back, and the node refused to start. Nothing was lost. | A disk without records makes the placement durable before its first pass; see below. |

The first guess for 212160 was a missing journal. A test for that passed without any fix, which exposed it.

| Option | Verdict |
|---|---|
| Pulled records wait for a durable map of their epoch, as a client's do (edc7ff6, reverted) | Each new epoch needs a journal write. A node on a file system that another program had filled never caught up, and one without file descriptors never exited. |
| Write the journal in the background when the placement appears | A disk that joins later has the placement in its first map, which is written at once already. If that write fails, the next is 15 to 30 s later, and the pull comes first. |
| **A catch-up or copy waits for a durable placement, but only on a disk without records** | Once per disk, and the pull is unchanged. Three directed tests (`*IsAcceptedAfterItWasReplaced*`) fail without it. |

A pending write of the map journal counts as a disk stall. The first records of a bucket and every sync
wait for it, so the log can stay idle on a disk that serves no write
(`StalledMapJournalWriteIsReportedAsDiskStall`).

## The third run of 102,400 seeds

At commit edc7ff6, 102,399 of the same seeds passed, with 112 million operations and 5.4 million faults. In
seed 267886 a PUT failed with "disk is full" although the checker saw a healthy quorum.

The guess was a stale measurement of the free space. The trace showed that the disk was still full. It was
one of exactly 10 barrier owners, and the barrier had been withdrawn 2.5 ms before the PUT began. The gateway
and the full node still had the previous map, and that node's refusal ended the round before any other owner's
fence could. A round that a full or failed disk has made hopeless now asks the leader for the latest map first,
for at most 500 ms (`FullDiskFailsNoWriteUnderSupersededMap`). Concurrent refusals share that request.

A full node also counted as available for a lease, so writes failed if it was one of the last 10. Such a lease
is now refused.

## The fourth run of 102,400 seeds

After the speed work, at commit 439b192, 6 of the seeds 400000 to 502399 failed. Up to 100 were still running on
two machines when the run ended.

| Seeds | Cause | Change |
|---|---|---|
| 404415, 443965, 451607, 473861, 490436 | A node became the destination of another slot of the same group while a write for the first slot was queued. The write created the old shard after the removal scan, and the move stalled. | The creation of a shard with the wrong slot starts another scan (`shard_removal_test.cc`). |
| 468115 | A revision superseded a write at the source between the new owner's listing and its fetch, and the revision's gateway could not reach the new owner. That owner got neither, and the move released a piece that the revision links. The revision was on 10 other owners. | A pull walks the tree again, up to 4 times in all, if a listed write has gone. |

The second change only narrowed the race: the repetitions were bounded, and a write can also go before it is
listed. A [log of saved keys](reconciliation.md#a-write-that-is-superseded-during-the-walk) has replaced it.

## The fifth run of 102,400 seeds

At commit 55a2a9c, 102,399 of the same seeds passed. In seed 465946 a rebalance was cancelled and planned again
while a destination was paused. The leader switched a slot on that node's last report, which listed the copy of
the cancelled plan, and then switched it back. On waking, the node acted on the cancellation and removed the
copy, although the latest map named it as the previous holder. It had never served as the owner, so nothing was
lost. A report from before the present plan now starts no switch (`CopiesOfACancelledPlanStartNoSwitch`). The
long run was not repeated after this change.

That change had a defect, which seed 604208 found at commit fdefa83. A second `rebalance start` planned the same
moves, so the map did not change and its epoch was taken back, but the plan kept the epoch that never came. No report
counted as recent, and the rebalance stood still until some other map. The epoch of a plan is now at most that of the
map (`RebalanceFinishesAfterANewPlanWithTheSameMoves`). The other 7,999 of the seeds 600000 to 607999 passed there,
with 8.7 million operations in all. In 42,959 replies, a pull got a version that was saved during its walk.

## The sixth run of 102,400 seeds

At commit 9270f1e, 102,399 of the seeds 3000000 to 3102399 passed, with 5.4 million faults of 27 kinds. Seed 3040426 was an
error of the checker: a queued lease was granted during the final audit, and the check for 12 pieces left out leased nodes, as the
checks for a quorum must. It now inspects them. With the same schedule, the seed then passes: the node had its pieces
(`FailedSeedTest`). The other seeds were not repeated; the change affects only runs that end with a lease, which all failed before.

Two interrupted runs before it, of 19,680 seeds at 7e4e9e1 and 14,760 at 09ed136, had no failure.

## The seventh run of 102,400 seeds

At commit 955d21d, 102,399 of the seeds 5000000 to 5102399 passed. In seed 5023946, two connections in a row were reset during one call to
the leader, before the workload began. The client took the second failure for a refusal by the handler, and gave up before its deadline.

We first blamed the simulation's setup, and made it repeat the command (36e8f64). A model-made review showed that the client broke its own
contract. It now repeats a call after every lost connection (c539366; `RepeatsALeaderCallAfterEachConnectionReset`), and the seed passes with the
original setup. The long run was not repeated after this change.

An interrupted run before it, of 61,696 seeds at 7441148, had no failure.

## The simulator can fail

Each rule was removed alone in a scratch copy. Measured, as seeds with a violation:

| Removed | Random faults only | With aimed faults | Caught by |
|---|---|---|---|
| The fence | 1 of 160 (*) | 15 of 200 | Pieces at an acknowledgement or grant |
| The fence check after the sync | 0 of 160 | 7 of 200 (**) | The same, and `CommitInDiskQueuesDoesNotOutliveGrant` |
| The barrier's pull and repair | 36 of 160 | 57 of 200 | Pieces at a grant |
| The majority probe | 44 of 160 | 120 of 200 | A write saved on the minority side |
| The write-back | 1 of 160 | 22 of 200 | Linearizability |
| The sync after a start on a tenured disk | 7 of 160 | 8 of 200 | Pieces at a change of the placement |
| The verification before a release | 19 of 160 | 34 of 200 | The new owner lacks a piece |
| The log's sync | | 40 of 40 | Copies of the disks |
| The tenth acknowledgement | | 38 of 40 | Pieces at an acknowledgement |
| The exclusion of leased owners from a quorum | | 21 of 40 | Pieces at an acknowledgement or grant |
| The lease's protection from a rebuild | | 25 of 40 | Rebuild timers |
| The retention of a previous holder's shard | | 31 of 40 | The check at a release |

(*) With a first version of the aimed faults, at random times within a write.
(**) After one more correction; the other rows of this column were measured just before it.

`tools/remove_rules.py` now repeats six of these, and [the manual](../docs/simulation.md#removed-rules) has its
results at commit d95244e. The sync is the least sensitive, at 3 of 200 seeds; this version removes only the
pull and keeps the repair. The script's first removal of the fence left it in `check_holder`, which then read
the error of a successful result and aborted.

A missing fence needs a commit that is in flight for a whole barrier while its gateway stays ignorant.
The aimed fault holds the gateway's majority probe, which stops a write exactly between stage and commit.
It still caught 0 of 200 without the second fence check, because a write on an idle gateway first waits for
a recent map, and so stopped before its stage. A directed test showed that.

## Cost

Measured on a shared 32-core machine under other load, before checkpoints and multipart uploads were part
of a seed: 640 seeds took 298 s of CPU, or 0.47 s for a seed
of about 45 virtual seconds and 160,000 events. That extrapolates to 25 minutes for 100,000 seeds on 32
cores; the goal of 10 minutes was missed. The profile is flat: about 3 us per event of production RPC,
coroutine and store code. With glibc's allocator, allocation took a fifth of it, so the test links jemalloc.

With all later faults and workloads, a seed has 50 virtual seconds and 230,000 events. Measured on the seeds 1 to 24,
three runs of each variant, with all 15 processes at once on an otherwise idle 32-core AMD EPYC:

| Variant | CPU per seed, s |
|---|---|
| Before | 0.75, 0.76, 0.78 |
| No second thread, XXH3 for the trace, two copies fewer (fdefa83); the same event count | 0.68, 0.72, 0.72 |
| That, with `MALLOC_CONF=thp:always,metadata_thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1,tcache_max:65536` | 0.59, 0.59, 0.74 |
| fdefa83 with a profile of 64 seeds, ThinLTO, `-march=native` and a static jemalloc | 0.55, 0.58, 0.61 |
| Both | 0.48, 0.56, 0.65 |

With both, 256 seeds took 160 s of CPU in 32 processes and 157 s in 32 threads (one run each), so neither scales
better. That extrapolates to 33 minutes for 102,400 seeds. `-march=native` changes the schedule of a seed unless
`-ffp-contract=off` is given; with it, the 24 seeds have the event count of the release build.
On the same machine under other heavy load, 8,000 seeds took 0.98 s each.

The guess was that the checks or the setup hid a large factor. They do not: the checks of pieces take 4% of the
time, the bootstrap 4%, the history 1.5% and the search for the next event 2%. No function has more than 4%, and
most of the time is in the production RPC and store code. The allocator settings cost up to 0.9 GB per process.

## Long runs of release 0.2

At commit 1577869, 9,600 new seeds passed. With the fast directory, conditional writes and the exact status added, 14 of about 19,100
failed, none with a wrong answer or lost data. One process of 150 seeds had not ended after 5 minutes; its seed is not known.

| Seeds | Failure | Cause and change |
|---|---|---|
| 8 | The final conditional PUT met a checkpoint | The documented 503 of [conditional writes](conditional-writes.md). The final check repeats such a write once |
| 7015734, 7018449 | A PUT failed with "connection refused" despite a healthy quorum | Two owners had rightly refused it after `max_write_duration`, and the retries of a stopped owner replaced their error. A round now keeps the refusal |
| 7004609, 7015367 | A node exited because it could not create a file | The injector's fault: the end of one disk fault cleared the mark of another, which was still refusing files |
| 7004399, 7011289 | An unavailable slot and a wrong status after the faults | See [lost-objects.md](lost-objects.md) and [status-accuracy.md](status-accuracy.md) |

With those changes, commit a46cbf0 passed 30,720 new seeds from 8,000,000, and every process ended.

## Results of the tool that removes rules

The counts are of the seeds 0 to 199.

| Removed | Seeds that fail | First violation |
|---|---|---|
| The epoch fence | 13 | P1, P3: too few pieces at an acknowledgement (12) or a grant (1) |
| The barrier's pull and repair | 60 | P3: too few pieces at a grant |
| The majority probe | 66 | P4: the side without a monitor majority |
| The write-back | 24 | P2: the results of reads |
| The pull after a start on a previously synced disk | 3 | P5: too few pieces at a change of the placement |
| The verification before a release | 119 | P5: the check at a release (115), or too few pieces at a change of the placement (4) |
