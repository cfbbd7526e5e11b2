# Confining the loss of an object

## The problem

An object was saved on 10 owners, and 3 of them were lost. The 2 owners that had missed the write could neither decode
their pieces nor prove that to be impossible, because the proof needed an answer from 5 slots. They stayed incomplete, so
the group had 7 available slots, and a rebuild needed 8. The group refused writes for good.

The simulator missed this because its faults stay within the guarantees, at 2 damaged slots per group. Its one directed
test of a lost object corrupted 5 running owners, which all answer. The audit also stays within the guarantees.
`lost_object_test.cc` now loses 3, 5 and 6 disks of a group.

## Which silent holders count as lacking

| Option | Outcome |
|---|---|
| Every holder that is out | Rejected by reading. A timer marks a node out. The rebuild would finish and release the node, which deletes its shard when it returns. That destroys an object that the node would have restored. |
| Only a holder that is declared lost | Safe, but the group refuses writes until the operator acts. |
| Declared holders always; holders that are out unless the skip releases a silent previous holder | Built, and refuted by the simulator. An owner on an old disk skipped 6 objects while 3 holders were out, and reported its slot as complete. The status then counted pieces that it lacked, the simulator took another disk, and the objects were gone. |
| Declared holders always; holders that are out make the skip provisional | Chosen. The slot stays unavailable and releases nothing, but its owner tells the leader that it is synced, and counts as a source. The group is rebuilt and writable without an operator, and nothing that could restore the object is deleted. |

`declare-lost` therefore gives up the pieces of that disk, where it only started a rebuild before. The simulator now counts a
declared node toward the 2 slots that a group may lose. Its checks still expect every piece of that node.

With the chosen rule a rebuild can wait for a long time, and a node runs only 4 at once. So nodes report the slots that
have stored nothing for 5 s. These count toward neither that limit nor the rebuild budget. The same report ends another
fault: a rebuild on a full node held the rebalance at 1/16 of the budget, although only the rebalance could relieve it.

## A provisional skip with no holder out

In a long simulation (seed 7004399 of commit 5f585f6), a slot was still unavailable 3 minutes after the last fault. The first
guess was that the release of a previous holder does not void a provisional proof. The log refuted it: no holder of the
group was out.

A repair fetches up to 4 rows as one range. An undecided range became a provisional skip if any of its rows was absent
from 5 slots, and a row that is proven lost meets that condition too. So one lost row, here of an abandoned staged write, turned
a transient failure of another row into a skip. The owner then neither retried nor counted as available until a holder
returned or the proof expired after 5 minutes. Now the skip requires that every row is decided or needs a holder that is out.
`LostRowTest` has a lost row beside one whose holders are unreachable for 7 s. The earlier tests lost whole objects only.

## Five and more lost disks

A sync needs 7 owners, and only the monitors' rule asked for 8. So after `declare-lost`, a group with 7 owners gets new
ones under the existing proof. A listing with 7 replies sees every version that a client has seen, since such a version
is on 8 owners, so it also works where no node is left to rebuild on.

Five or six survivors would also hold every such version. They are not enough to fence the others: 6 owners that were
declared lost by mistake, and still run behind a partition, can validate a gateway's cached version. A wrong `declare-lost`
would turn into a stale read, so that command, which is routine, does not reopen such a group. At first nothing did, and one
closed group failed every listing for good.

| Option | Outcome |
|---|---|
| LIST skips a closed group | Rejected by reading. A short listing is a silent wrong answer, on which `rclone sync` deletes the last copy. |
| A second flag on each lost node | Rejected by reading. The usual repair is a new disk under the old name, and that registration clears the node's flags. |
| The map names the surviving slots of each group | Rejected by reading. The leader cannot tell a restarted survivor from an empty disk: both are incomplete. |
| The map marks the group, and a sync waits for every owner that is not declared lost | Chosen, as `cluster accept-loss`. It is one rule for 4 to 12 lost disks, for spare nodes and for new disks. |

The design showed a second closed state. After 4 lost disks and a power loss, each of the 8 survivors has 7 unsynced sources and
needs 8, although every object is intact. The command reopens that group without a loss.

On 24 local nodes with 9,000 objects, 8 lost disks closed 8 of 64 groups. The first listing after the command succeeded, and all
groups had 12 pieces 1.6 s later. The status, the audit and the failed GETs each counted 3,672 lost objects, and all were overwritten.

An empty owner must not sync from no source while another owner has records. That one may have a rebuilt index, and would
verify it against the empty owner and discard it.

## The cost of many lost objects

A full disk's group has about 700,000 objects. Three loops grew with that number:

| Loop | Before | Now |
|---|---|---|
| Finding skipped writes that were superseded | One lookup per skipped write without a suspension, after each change of the group | Paged, and at most once per 2 ms times the number of skipped writes |
| Repeating the proofs | All of them in each lease barrier, and every 5 minutes | Those of versions only when a holder returns, and once per second times their number |
| Naming them in a heartbeat | Up to 128 index lookups | None: a scan keeps a count and 16 keys |

A repeated proof that fails, because a holder is down, no longer makes the slot unavailable. Before, a lease on one
holder could take the other 4 out of the group 5 minutes later.

The set is in memory, at roughly 100 bytes per write by the size of its entries, and a restarted owner proves each loss again.
