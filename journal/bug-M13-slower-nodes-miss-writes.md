# M13 and T2: nodes at half speed missed writes, and leases were refused

## Found by

A model-made review of the flow control, and an independent model-run stress test.

## Symptom

Under a saturating ingest, two nodes at half speed built up repairs, and a safe lease ended in `BARRIER_TIMEOUT`. The test
had been changed to let its request wait, and a missing piece counted as available for 30 s.

## Cause

The gateway left such an owner out of writes in two cases.

- The first sample of its speed took up to 10 s, and its window overflowed before the pacing began.
- A batch of its log took over 500 ms, after which a silent peer counts as unreachable. Only a query sent the ping that
  prevents this, and writers that wait for credit make no query.

## Fix

The first sample ends early if the owner has kept pace and is about to overflow, and a pacing owner never overflows. The
connection sends the ping by itself. A slot is unavailable again once its repair has lacked a piece for 5 s.

## Tests

`NodesAtHalfSpeedKeepUpAndALeaseIsGranted` has its single request without a wait again. `HalfSpeedIngestTest` requires no
backlog and no repair from 40 to 130 s, and then a lease. Without the fix, 130 s of that load needed repairs of 16.3 MB with
4 MiB objects, and of 1.5 MB with 8 KiB objects. With it and the same seed, it needed none.
`RpcCallTest.PeerWithASlowCallIsResponsiveAfterAPauseOfTheQueries` and two cases of `ShardStateTest` cover the parts.

We first expected no repair at all, which holds only for some seeds. In a trace of 20 seeds with 4 MiB objects, 3 had a backlog
for 2 or 3 s, about 27 s after the start of the load, and repaired at most 1.4 MB. None had one later, and each got its lease.

## Cost and rejected options

Writers slow down to such a node sooner. A peer with slow calls gets a ping after 200 ms of silence.

## The barrier on nodes that lack CPU time

With real processes, two of which share one CPU, the lease still ended in `BARRIER_TIMEOUT`. We reproduced it on 4 cores, with both nodes and two or three busy
loops on one of them, and logged each node's counters at every heartbeat. An iteration of such a node's event loop took 300 to 700 ms.

| Cause | Fix |
|---|---|
| Under load all root hashes differ. Each owner pulled 256 groups from 10 peers, 16 at a time, and each pull listed up to 17 s of writes | A barrier covers 7 synced owners, as a sync does, so fast nodes need no slow one. Equal [fenced hashes](../docs/protocol/reconciliation.md#fenced-hashes) share one pull. 128 groups pull at once, with a timeout of 5 s |
| The map overtook the node's queue, so each fence rejected about 2,500 requests, many of writes that the others had already saved | None; see the failed attempts |
| Those pieces were repaired as background work, about 100 per second. After 5 s a slot was unavailable, and the leader repeated the barrier, which fenced again | The repairs of a barrier owner take no turn in its scheduler |

Seven sources are safe because a saved write, and the stage of every committed one, is on 10 owners, and a version that was read is on 8.

Both cases of `SharedCpuTest` pause two nodes alternately. Before the fix their leases took 12.7 s and over 15 s, and afterwards 2.5 and 6.6 s.
No test isolates the last fix. 480 new random seeds passed, which check the pieces at every grant.

The cost is one appended field, and repairs that compete with clients while a barrier lasts. A node of 0.2.0 sends no fenced hash, and its root hash is used.

### Failed attempts

- We first filtered the hashes by a timestamp, and polled until all 10 peers agreed. The slow nodes really lack the writes that the fence rejects, so they never agreed,
  and every node still depended on them.
- The first simulations never gave the refusal. With few gateways and an even latency, the owners pass through the same hashes, and the exchange settles everything.
- We let an owner store the piece of a stage that the fence rejects. An independent model-run test found that this leaks overwritten versions until the
  next checkpoint: the commit and the notice behind the stage are still rejected, so it stays staged, and the other owners pull it back. We undid it.
  With that change, `FencedRequestsLeaveNoPieceOfAnOverwrittenVersion` finds 5 pieces of one key on an owner.
  The times and runs after the fix in this file include it. A build with only the first fix got the original script's lease in 5.9 s, in one run.
- We guessed that a fence delays a repair by its retry interval of 3 s, but no test showed that, so we dropped the change.

## Nodes that miss thousands of writes

The original script then got its lease in 0.8 s, in 2 of 2 runs without the stored stages. Nodes with still less CPU time missed thousands of writes, and
the lease was refused while the health was OK. Busy loops reproduced that unreliably, so we stopped two real nodes for 500 to 800 ms at a time, with 50 to 150 ms in between.

| Cause | Fix | Test that failed before |
|---|---|---|
| A node repaired at most 160 small pieces of 16 groups per round trip | A barrier owner repairs about 1,000 of 128 groups. The bound on their blocks is the same | `LeaseIsGrantedWithLongTimeSlices`: a refusal before, 5.2 s afterwards |
| Each further overdue slot repeated the barrier. That fenced every group, aborted all pulls and repairs, and made the slow nodes miss more writes | From feature version 3, a repetition fences only the groups whose barrier owners change, and a pass counts for as long as its `changed_epoch` | `RetryFencesOnlyChangedGroupsFromFeatureVersion3` |
| A gateway leaves out an owner that has been silent for 500 ms, and reported only those with a low rate | It reports one that it has left out intermittently for 2 s, or continuously for 3 s | `HealthNamesANodeThatMissesWritesRepeatedly` |
| A backlog of 1,700 pieces in 256 groups made no group overdue | `NODE_SLOW` names a node with a backlog of 100 pieces whose slots are all available | `HealthNamesANodeWithABacklogBeforeAnyGroupIsOverdue` |

Keeping a pass is safe because an equal `changed_epoch` means the same barrier owners and no restart of a holder, so the group cannot tell the repetition from the
first barrier. The simulator now checks that every change of a group's barrier owners is fenced. 600 new seeds passed.

We simulated 18 combinations of stalls, outages and group counts. With the first fix alone, 13 got their lease, and with the second too, 15. In the other three, both nodes together
lacked over 10,000 pieces, and the status had `NODE_SLOW` before the request. On real processes with all fixes, 12 of 12 requests were granted, within 1.6 to 9.7 s.
Before the last fix, 1 of 12 was refused after an OK status. Other work loaded the machine during these runs.

### Failed attempt

We postponed the repetition while the failed owners' repairs advanced and most of their groups needed them. That granted 14 of the 18 leases, so we dropped it.
Without any repetition for a backlog, 17 were granted, but then one stuck owner would refuse a lease that is safe without it.

### Cost and limits

A barrier's repairs take a larger share of a slow node. The status cannot know of the writes that a node has missed in a single stall of under 3.5 s until the node has
compared its hashes, which takes about 5 s. A barrier finds them earlier, and rightly refuses the lease if it cannot repair them within `barrier_timeout`.

## The remaining refusals are right

A write that both slow nodes have missed has 10 pieces, so a lease of a third owner is not safe until one of them has repaired it. To check that this explains the refusals,
we varied `SharedCpuTest` in 32 new simulations, with 16 to 256 groups, 1,000 to 4,000 writes/s, outages of up to 8 s and stalls of 0.7 to 3.5 s.
Each counted the writes from before the request that the lease would leave with 9 pieces.

| First request | Runs | Such writes at the request | At the reply |
|---|---|---|---|
| Granted, in 3.7 to 14.3 s | 28 | 33 to 31,078 | 0 |
| `TOO_FEW_PIECES` | 2 | 16,204 and 29,442 | 8,071 and 3,485 |
| `TOO_FEW_PIECES`, with stalls above `heartbeat_timeout` | 1 | 11,089 | 0, but 19 newer ones 2 s later |
| `BARRIER_TIMEOUT` | 1 | 23,418 | 0 at 15.8 s. The next request was granted |

In the last run, the repairs had ended by the reply, but the stalled nodes had not reported a complete barrier within 15 s. The leader knows of repairs only through these reports,
and a grant without them would break P3 in the second row. So we changed nothing: each refusal followed `NODE_SLOW`, and the request was unsafe when it arrived.
`LeaseIsRefusedWhileItWouldLeaveNinePiecesOfAWrite` keeps that comparison in CI. The parameters of the earlier three refusals were not recorded, so we did not repeat those very runs.
