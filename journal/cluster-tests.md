# Tests on real processes

The load generator compares each read with the writes, but not with other reads, so it accepts a new
version followed by the old one. The promises need a stronger check, and faults at exact steps.

## Decisions

- **A checker of our own.** No linearizability checker is packaged. Zone-based checks need distinct
  values, which deletes break, so it is a sweep over reachable states. A failed PUT that nobody read
  is dropped, and failed deletes are a counter: otherwise each failure doubles the states.
- **A network namespace per partition test.** The test runs again in a child pytest under `unshare`,
  so no nftables rule can outlive it. Calling `unshare` in the worker would need root.
- **No test hooks in the daemons.** Two leases hold a move before its switch, a firewall between the
  nodes holds it before its verification, and SIGSTOP holds the source before the release.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| A node whose directory was emptied kept acknowledging writes, and health stayed ok | Writes and syncs succeed on an unlinked file | A sync fails if the link count is 0 |
| `audit` failed after a stall or a partition, while the status showed 12 pieces | A piece known to be missing waited 1.5 to 4.5 s for the next comparison; the audit waited 1 s for it | Repair after 200 ms; the audit waits 3 s |
| `monitor run` wrote its log into a directory with unrelated files | Only another monitor's identity file was refused | The first start needs an empty directory |
| `node format` would refuse the root of a new ext4 file system (seen in the code) | `lost+found` counted as content | It is ignored |

## Can the tests fail?

Each rule was removed from the product in turn, and one test was run.

| Removed | Failing test |
|---|---|
| The tenth acknowledgement | `test_write_with_nine_nodes_fails_and_never_becomes_visible` |
| The majority probe | `test_side_with_all_nodes_and_a_monitor_minority_refuses_writes` |
| The barrier's repair | `test_grant_repairs_recent_ten_piece_writes` |
| The verification before a release | `test_move_killed_at_each_step_loses_nothing` |
| Block checksums | `test_read_decodes_around_four_corrupt_pieces` |
| The sync before a node's reads count | `test_old_disks_do_not_outvote_the_saved_version` |
| The write-back | `test_failed_write_that_was_read_once_stays_visible` |

The first tests for the last two passed without the rule. Two old disks cannot fill a read quorum,
and fault-free concurrent clients did not hit a partial commit in 1,100 writes. Both needed a
directed test. The epoch fence was not tried.

## At 240 nodes

Measured once, on a 32-core machine with other load, with `DODECA_TEST_NODES_PER_RACK=20`. Every
history was linearizable, and nothing was rebuilt. The one-way partitions and the random faults ran
only at 24 nodes.

| Scenario | Checked operations | Failed requests |
|---|---|---|
| Rack maintenance during a rebalance, with a dead node | 14,447 | 0 |
| Stalls and reboots | 11,076 | 0 |
| The leader's rack cut off | 10,776 | 19, all through the gateway inside it |

## A long fuzzing run

A run of `./dev fuzz 120` covered 15 targets and found nothing. They executed 6.0 million inputs: from 10,000 for a target with a
cluster to 1.9 million for `xml`.
