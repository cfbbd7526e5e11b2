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
| Restored monitors with equally old nodes (L8) | Fixed for [copied directories](bug-L8-monitors-with-another-history.md#copied-files). [No fix is possible](bug-L8-monitors-with-another-history.md#what-no-fix-can-remove) for copied disks |
| Leases of a lost object's holders (L33) | [Fixed](bug-L33-lease-of-a-retained-holder.md#the-other-holders): refused without a flag |
| The last 30 s after a crash of all nodes and the loss of all monitors (M34) | [Fixed](bug-M34-recovery-loses-a-lease.md#a-crash-of-all-nodes) |
| `--trust-disks` with 3 old disks (U2) | The hidden writes are now [kept and reported](bug-U2-recovery-from-an-old-map.md#with---trust-disks). The command cannot see the switch, as that file shows |
| `accept-loss` with two owners (U9) | No fix is possible. Two owners that missed a deletion have the same disks as two owners of a key that was never deleted, and the other ten are gone. The group stays closed by default |
| The loss of all indexes (U9) | Open. We kept each key's last tombstone instead of collecting it: the test's group then reopened by itself, but the tombstones stayed for good, and all 17 `CollectionTest` scenarios failed. A list of the dead records of each segment would be bounded. It needs a new stored format and a write for each overwrite, and was not attempted. The group stays closed by default |
| Clients that ignore a failure (L21, L25, L32, L38), or mix versions across ranges | L38 is fixed for the clients that [any ending reaches](bug-L38-failed-download-looks-complete.md#every-ending-with-the-real-clients), except behind a proxy; chunks were tried and rejected. No ending makes [awscli or mc](bug-L25-awscli-ignores-a-reset.md#a-gateway-that-dies) report their failure. The rest are defects of those clients |
| Dates (U4) | Wrong clocks are fixed as [L116](bug-L116-one-clock-dates-objects.md). A slow PUT no longer replaces a write that arrived 250 ms later: in `SlowWriteDateTest`, with delays of 0.1 to 2.5 s, the date fell by at most 109 ms, and at feature version 5 never |
| Two versions of one second (U4) | [No fix is possible](date-rule.md#two-versions-of-one-second-l104). We ran the strict rule, which fails `If-Unmodified-Since` for a shared second: clients then got 412 for the date that they had just read, and over 30 scenarios failed. S3 passes both versions too |
| The usage counts an overwritten version after a missed notice | Unchanged. The manual says that it counts until the nodes free it |

## Further rows on the monitors

| Case | Outcome |
|---|---|
| A snapshot of 64 MiB cannot be sent | Fixed at its cause. Only the bucket names of keys had no sufficient limit: 10,000 keys could have 255 MB, which also the map could not carry. They now have 8 MiB (`KeyLimitTest`). By counting, keys, policies and settings then have under 32 MiB. We did not run a cluster at all limits |
| A sole founder on an empty disk founds a second group | Open as [H112](bug-H112-sole-founder-founds-a-second-group.md) |
| After a restart, 3 of 5 monitors are no quorum | Required for old disks. With a plain majority, seed 0 of `CoreSimulationTest` had a member that could win without a committed entry. The nodes' maps cannot vouch for a lost vote or for entries that create no map, so `monitor recover` remains the way out |
| A revoked key on a cut-off gateway (U5) | [2 s instead of 15](bug-U2-U5-U8-monitor-leads.md#u5-the-delay-on-a-cut-off-gateway) |
| Removals are forgotten after 500 events | Fixed for [the playbook](bug-O11-playbook-waits-for-absent-nodes.md). A repeated removal of a key, user or monitor then says that the name is unknown, which is true |

## Expected failures

| Id | Test |
|---|---|
| L8 | `test_equally_old_monitors_and_nodes_continue_the_old_history_until_the_remedy` |
| U2 | `RolledBackWitnessTest.ThreeTrustedOldDisksHideNoSwitchWithASavedWrite` |
| U9 | `LostObjectTest.GroupThatReopensWithTwoOwnersKeepsADeletion`, `IndexLossScenarioTest.LossOfAllIndexesRequiresTheSetting` |
| L38 | `test_incomplete_download_looks_complete_without_a_length_check` |
| U4 | `VersionDateTest.OverwriteInTheSameSecondFailsIfUnmodifiedSince` |

L21 and L25 have none, because only a change of those clients could make one pass. Neither has a disk that ignores flushes.
