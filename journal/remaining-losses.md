# The losses and wrong answers that 0.4.0 had only written down

A model-made survey of the journal listed them. This is the outcome of each. "Not attempted" means that we only reasoned about the fix.

| Case | Outcome |
|---|---|
| A failed write's commit on cut-off owners (L39) | See [L101](bug-L101-failed-write-replaces-a-later-one.md) |
| A stalled write beside a tag that is ahead, or an early collection | Fixed by [tickets](tickets.md) |
| A body beyond a paused gateway's socket; a bucket change across an election (L42) | Fixed: [L103](bug-L103-delayed-request-undoes-a-later-one.md) |
| An interrupted pull restores a removed version (L46) | Fixed as [L107](bug-L107-removed-version-returns.md) |
| With full owners, an abort and a completion both succeed (L37, L24) | Fixed with [L117](bug-L117-deleted-rule-still-expires.md#full-owners) |
| A part gets `NoSuchUpload` although the object has it (L37) | Unchanged. The completion must name the part's ETag before its response, and a failed write may take effect |
| A 404 without the marker's headers | Fixed for reads by [L109](bug-L109-head-disagrees-with-version.md), and for changes and copies with [L131](bug-L131-null-marker-is-reported-as-absent.md), which has no test of that race |
| The manifest omits an overwritten key | Fixed: [L132](bug-L132-manifest-omits-an-overwritten-key.md) |
| A RAM disk, or ext4 without a journal | Refused: [L133](bug-L133-ram-disk-is-accepted.md), [L12](bug-L12-ext4-without-journal.md). A device that ignores flushes cannot be detected |
| The playbook without hosts | Fixed: [O114](bug-O114-playbook-without-hosts.md) |
| Suspected: the collector deletes a live object's tails | Not seen. Its two unreached rules now have [tests](tails.md#checks) with scripted owners. No test has a late head during a real move |
| Suspected: versioning differs from its model | Testers found L119 to L124 in versioning, which are fixed. The model's variants were not added |
| A write that a proxy holds (L17) | [No fix is possible](bug-L17-abandoned-copy.md#what-remains). Refusing an old `x-amz-date` would keep a client with a slow clock from overwriting its own objects |
| A closed presigned upload is dropped or stored wrongly (L30, L41) | No fix is possible: [L30](bug-L30-ffmpeg-upload-is-discarded.md#why-the-rest-has-no-fix), [L103](bug-L103-delayed-request-undoes-a-later-one.md#two-cases-without-a-fix). Keeping the loser as a version was not attempted |
| Restored monitors with equally old nodes (L8) | [No fix is possible](bug-L8-monitors-with-another-history.md#what-no-fix-can-remove) for copied disks. Detecting copied files was not attempted: it would also stop a cluster whose monitors were moved to new disks while it was off |
| Leases of a lost object's holders (L33) | Open: a refusal was [tried and not kept](bug-L33-lease-of-a-retained-holder.md#the-other-holders). `node replace-disk` now refuses such a disk also without a spare node |
| The last 30 s after a crash of all nodes and the loss of all monitors (M34) | Open, not attempted. `persist_map_on_nodes` would serve, at a heartbeat interval per command and lease, and would fail `config set` on full disks |
| `--trust-disks`, `accept-loss` and the loss of all indexes (U2, U9) | Open, not attempted. Each is beyond P1, and needs the operator's consent |
| Clients that ignore a failure (L21, L25, L32, L38), or mix versions across ranges | Defects of those clients. Chunked downloads for L38 were not attempted |
| Dates (U4) | Wrong clocks are fixed as [L116](bug-L116-one-clock-dates-objects.md). A slow PUT's date and two versions of one second are unchanged |
| The usage counts an overwritten version after a missed notice | Unchanged. The manual says that it counts until the nodes free it |

## Expected failures

| Id | Test |
|---|---|
| M34 | `RolledBackWitnessTest.KeepsASettingThatPrecedesACrashOfAllMachines` |
| L8 | `test_equally_old_monitors_and_nodes_continue_the_old_history_until_the_remedy` |
| L33 | `RetainedHolderTest.DiskSwapUnderALeaseKeepsALostObjectRestorable` |
| U2 | `RolledBackWitnessTest.ThreeTrustedOldDisksHideNoSwitchWithASavedWrite` |
| U9 | `LostObjectTest.GroupThatReopensWithTwoOwnersKeepsADeletion`, `IndexLossScenarioTest.LossOfAllIndexesRequiresTheSetting` |
| L38 | `test_incomplete_download_looks_complete_without_a_length_check` |
| U4 | `VersionDateTest.OverwriteInTheSameSecondFailsIfUnmodifiedSince`; none for the slow PUT |

L21 and L25 have none, because only a change of those clients could make one pass. Neither has a disk that ignores flushes.
