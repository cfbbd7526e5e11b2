# Recovery from the loss of the monitor majority

## Problem

A backup or a surviving monitor is older than the maps that the nodes have acted on. Continuing from
it gives released slots back to nodes that have deleted them, makes their new owners delete the only
copy, forgets buckets, and reuses epochs that tags and fences already contain. Nodes kept no map on
disk, so after a power loss nothing recorded those maps.

Reading the node showed a second hole. Monitors on empty disks found a new group under the same cluster
id. A node refused them only while they had no active placement. Once they had one, or once their epoch
passed that of a running node, the node would have deleted every shard that their map did not give it.

## What a node makes durable

| Option | Verdict |
|---|---|
| Nothing; rebuild the placement from the shards' tenure marks | Has no buckets, keys or checkpoints, and cannot tell that a node is missing |
| Every epoch | One sync per epoch on every node, at up to 20 epochs per second |
| Before a deletion, and lazily | The first design. A new owner counts toward writes long before the old one deletes, so if the new owner is the only node that knows and is down, the recovery cannot see that it is missing |
| Also before serving a sync under a new tenure, and before a bucket's first write | Chosen. Each such fact is then on 7 or 10 owners of a group, and 8 witnesses must meet them |

The file is a snapshot with appended deltas, because a rebalance changes some group of a node every few
seconds and the whole map would be rewritten each time. The cost under load was not measured.

## How the old monitors are excluded

Asking the operator to stop them is not a proof: a partitioned majority can return. A new cluster id or
secret would exclude them, but needs a restart of every process and a rewrite of every disk's identity.
Instead the nodes are sealed, which is the promise phase of Paxos with the nodes as acceptors and the
epoch as the ballot. A read-only survey runs first, so a refusal leaves no seal behind.

The override for "3 of 5 up, one recovering" is the same procedure. A flag that declares the restarted
member recovered would be quicker, but the member may have lost a commit, and checking that against the
nodes and keeping the two absent members from returning with it is all of the above again.

The command creates one monitor, and `monitor add` the others. A seed file for five founders was
rejected: starting them from it again on empty disks would roll the map back under the same placement id.

## What the simulation found

| Failure | Fix |
|---|---|
| Nodes that missed the seal followed an old majority for good, since it answered their polls | A process whose monitors lack an epoch that a peer has used also asks the nodes |
| The cached leader stayed the old one after the map had replaced it (found while tracing the above) | The leader must be a monitor of the present map |
| A node added seconds before the power loss had no journal, and knew only the lost monitors | The first map of a process is written at once |
| Monitors on empty disks answered majority probes under the old ids | Probe replies carry the placement id |

Without the sync before a new tenure, `OtherOwnersRememberANewOwnerThatIsDown` fails: the recovery finds
a map from before the switch. The other rules were not removed one at a time.

## Limits

- All monitors restored from old copies of their directories have the right placement id and a diverging
  history. Release 0.2 ignored them only while their epoch was lower; see `bug-L8-monitors-with-another-history.md`.
- The proof tolerates two witnesses per group whose disks were rolled back.
- The recovered group has one voter until the operator adds more.
