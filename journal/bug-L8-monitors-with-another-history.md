# L8: monitors with another history decided

**Found by** two independent model-run tests, of the monitors and of earlier leads.

**Symptom.** Monitors that had survived a recovery, started on empty disks, or were restored from copies acknowledged `key revoke` and
CreateBucket without effect, and denied saved objects. Monitors that had once started on unmounted directories truncated the real logs.

**Cause.** A Raft majority was taken as proof of the cluster's history. Only the majority probe compared even the placement id, epochs
of diverging histories were comparable, and Raft messages did not name their group.

**Fix.** `docs/monitor-recovery.md` lists the rules: history segments in the map, a probe before each leader request, the leader's survey
of silent nodes, and confirmation by 5 owners. `docs/consensus.md` has the founding id.

| Rejected by reading | Why |
|---|---|
| Check the leader only when it is discovered | An idle client keeps the address while the process behind it is replaced |
| Compare epochs only | Restored monitors pass the nodes' epoch by marking them down |
| A replaced leader exits or retires durably | A false conclusion would be final, and restored monitors must work again on their own disks |
| The placement id as the identity of the Raft group | A group on empty disks has none, like a true leader that has not yet applied its log |
| One contradicting node stops the leader | That node may be the one that followed another history |

The first founding check returned an error for every other id. Seed 22 of the Raft simulation showed a correct member that sends one: its
first entries were uncommitted, and had been replaced. Such a message is now dropped, and the simulation checks that committed ids agree.

An independent model-run test of the fix found that rejection alone is not enough. A node or gateway that had followed restored monitors then
rejected the true ones for good, and one such node could make a recovery fail. A gateway and a recovery now take the history of the most nodes
(`test_node_and_gateway_that_followed_restored_monitors_rejoin`).

Nodes did so too, until another independent model-run test showed that this loses data. With the monitors and 8 racks started from old copies,
the 4 intact racks replaced their true map and deleted 128 shards, and 48 of 48 objects were lost. That part is undone
(`test_node_keeps_its_history_if_all_others_start_from_old_copies`). A check that the new map
assigns the node each stored shard would still have overwritten the last copies of acknowledged buckets. So a node that has followed restored
monitors needs an operator.

**Tests.** Four cases of `test_monitor_history.py`, which fail on release 0.2.

**Cost.** Each leader request has a second message in the same packet. Bucket and key changes, ListBuckets and HeadBucket fail while the
leader reaches fewer than 5 owners of every group. `monitor recover` takes 2 s longer. Until `cluster upgrade`, restored monitors are
recognized only while their epoch is lower; afterwards, unless 32 of their leaders commit maps before a node starts.

## Operators' changes, and nodes that start beside restored monitors

Monitors that reached no node still acknowledged `config set`, and a node with an old map that started beside them followed them for good. Five such
owners of a group then stopped the true monitors. Since a node must not give up a history, the fix keeps it from entering the wrong one.

- Every change by an operator needs the confirmation of 5 owners.
- A starting node subscribes to the map only after the leader admits it. A leader does so once it has had a heartbeat, or has heard from 8 owners of
  some group that have no later map. A group reopens only with 9 owners, so a cold start loses nothing by that.
- `node declare-lost` needs no confirmation, and such nodes count among the 5 and the 8. A cluster that has lost most of its nodes could otherwise not be repaired.

The first version also counted those nodes for buckets and keys. One declaration on replaced monitors with 4 unsealed owners would then have let them
acknowledge a bucket again, so these requests count only nodes that answer.

An independent model-run test of this fix found that a node which had missed a recovery never rejoined while the old monitors' addresses timed out. Each attempt
at admission uses a temporary connection, so that an unadmitted map cannot last, and that connection ended before its subscription began to search for other monitors.
It now searches every second (`NodeThatMissedItJoinsWhileTheOldMonitorsAreFrozen`, which failed before).

**Tests.** `RestoredMonitorTest` was the expected failure. `test_nodes_with_old_maps_do_not_follow_restored_monitors` fails without the fix.
`ColdStartTest` and `LeaderChangeTest` show the limits. Two older tests had forked the history with monitors alone, which is now refused; they fork a whole cluster
and put the nodes' true disks back. That exposed a weak wait: just after a cold start, the status shows 12 pieces although a node never registers. They now also read the nodes' logs.

**Cost.** A start of a node takes one more leader request. Operators' changes fail while fewer than 5 owners of every group run. After an outage of all
nodes, the first 7 owners show as down.

## The status, declarations, and a node that kept running

Restored monitors still answered queries, accepted `node declare-lost`, and took one heartbeat as proof of their history. The common cause was
that their leader committed maps without any evidence: it marked the absent nodes down, and a running node followed these maps through its subscription.

- A leader commits no map until 8 owners of a group have answered, whether they start or run. Until then, restored monitors hold a prefix of the true
  history, which misleads nobody. Registrations, `key revoke` and lease requests, which all committed first, wait for this too.
- The result stays in the process, and followers fetch it from their leader. A restoration ends the processes, and an election does not.
  So a new leader needs no heartbeat as a substitute.
- Queries need the same 5 owners as changes. `status`, `node list` and `events` are needed to find the cause, so they answer, and begin with
  `MONITORS_UNCONFIRMED`. That status takes the liveness from the heartbeats, since the map is not updated.
- `node declare-lost` needs them too, or else `--trust-monitors`. True monitors whose nodes are destroyed receive the same messages as restored ones whose
  nodes are off, so only the operator can decide.

My first version let followers ask once per second. `LeaderChangeTest` kills 11 nodes and the leader just after the activation, and failed. A monitor
now also accepts a history whose activation it has seen.

**Tests.** The three cases of `RestoredMonitorWithCutOffNodeTest` failed before; the simulator found two maps of one epoch.

**Cost.** After a restart of all monitors, commands and bucket requests need 8 owners of one group instead of 5. With fewer, no object can be read anyway.
`test_nodes_with_old_maps_do_not_follow_restored_monitors` created its key in that state, so it now pauses the monitors for its copy instead of restarting them.
`key list`, `config get`, `maintenance list` and `rebalance status` fail without 5 owners. A probe reply has one more byte.

## What no fix can remove

**5 misled owners stop the true monitors.** Five owners are enough to acknowledge a revocation. A leader that 5 owners contradict therefore has the same evidence
whether it is the true one, or a restored one that would revive a revoked key. It must fail in both cases, and it names the nodes and both remedies.
`test_five_owners_with_another_history_are_named_with_a_remedy_that_works` follows that message. Five owners can no longer be misled unless 8 were.

**8 owners without a later map follow restored monitors.** The manual promises that after a total power loss, a group reopens by itself once 9 owners are back.
No implementation can keep that promise and also keep all nodes from following restored monitors. Take a cluster with a set S of 9 owners of a group, and a second group with no owner in S.

| | Run A | Run B |
|---|---|---|
| Until time t | Any history | The same |
| At t | Every machine loses power | The same, and the monitors' disks are copied block by block |
| Then | Everything stays off | All machines but S start. A key is revoked, and a new bucket gets an object in the second group. They lose power, and the monitors' disks are restored |
| At time u | The monitors, S and a gateway start | The same |

At u, each running machine has the same disk and the same clock in both runs, and no other machine sends anything. By induction over their steps, every execution of A from u
is one of B. In A, the promise requires that S follows the monitors and serves the group within a finite time, to the key that is valid there. So the same happens in B, where that key is revoked.
Neither a timeout nor a threshold helps: 9 instead of 8 owners only changes the size of S.

| A way out | Its price |
|---|---|
| A cold start needs 8 owners of every group, or an operator's flag | It breaks the promise in A: one lost group would keep all others closed. [`monitor recover`](bug-U2-recovery-from-an-old-map.md) can ask for a flag, because an operator runs it anyway |
| B's changes need 5 owners of every group | While one group is down, no key can be revoked and no bucket created. It fails again if S is restored too |
| A monitor compares the inode numbers and change times of its files | It detects a copy of the files, but not B's copy of the disk |
| A counter outside the disks, such as a TPM's | It is further hardware, and a virtual machine's snapshot includes it |

**Such a node cannot rejoin by itself.** It later meets monitors and other nodes with a history that conflicts with its own. Let two histories diverge from one copy of a whole cluster,
and give the node its disk from the first, and all others theirs from the second. The disks are the same whichever history the operator regards as the true one.
If it is the node's, that node has the last record of acknowledged changes, and following the others destroys it, as the undone fix above did.
So the expected failure `original_disks_only` and `test_node_keeps_its_history_if_all_others_start_from_old_copies` demand opposite actions in this state, and we keep the one that loses nothing.
Wall clocks cannot decide either, because a deliberate restoration of everything and a mistaken one are both the later history.

This is a limit, not a bug. It needs a restoration of the monitors, which the manual forbids. `test_equally_old_monitors_and_nodes_continue_the_old_history_until_the_remedy`
replaces the expected failure: it checks the documented outcome with 8 old nodes, and the remedy.
Since 0.5.0 it is an expected failure again, for the missing key alone: its copies of files could be detected, and a failed remedy still fails it.

## Copied files

We had not tried the third way out, because it would also stop monitors that were moved to new disks. It need not stop them: a detected copy only raises the evidence to that of `monitor recover`, 10 owners of every group.
[Every acknowledged change](bug-M34-recovery-loses-a-lease.md#a-crash-of-all-nodes) is on 5 owners of a group, so 3 of those 10 would have to be restored too.

**Fix.** `directory-marker` holds its own inode number and birth time, and is replaced when the nodes have accepted the history, and within 250 ms of each later map. A directory without one counts as original, which
serves an upgrade, and is the remedy for moved monitors whose groups lack 10 owners.

**Tests.** `test_restored_monitor_files_do_not_continue_with_equally_old_nodes` and `test_moved_monitors_need_ten_owners_only_once`. The expected failure now deletes the marker, and so stands for a copied disk.

The first version replaced the marker once per start. A model-run reviewer copied the directories of running monitors and restored them in place, which kept the inode, and a revoked key returned.
`test_copy_of_running_monitors_is_detected_after_a_restoration_in_place` covers that. It also accepted a copy if no node had answered yet, because the minimum over no nodes was 12.
That failed 3 of 14 runs of the first test, which now starts the monitors before the nodes.

**Cost.** The first cold start on moved directories needs 10 owners of every group instead of 8 of one. A monitor replaces and syncs a small file after a new map, up to 4 times per second, on another thread.

**Not detected.** A copied disk; a restoration of `raft.log` alone; an old directory that is renamed back; and restored followers whose leader is an equally old original.

## A move under the old history

A model-run reviewer let the old history move 5 slots of a group and save one write, and then followed the remedy. The group stayed at 503, also for older objects, in 2 of 2 runs, and so did the earlier build.
It needs no write: the drained owners have removed their shards, so the true owners have 7 pieces of each object, and the other 5 are in shards that the nodes now keep. No fix was attempted, and no test has this case. The manual names it, and `SHARDS_FORGOTTEN` no longer advises a declaration then.
