# U9: a group that lost 6 disks failed every listing for good

**Found by** a model-made review of the promises. `LostObjectTest` showed it, as the expected behavior.

**Cause.** Six owners cannot rule out that the other six still serve an older version behind a partition. So no new owner could sync, and a listing
needs every group.

**Fix.** `dodeca cluster accept-loss --confirm`, with which the operator vouches that the lost nodes are off. The map marks the closed groups, and a
sync then waits for every owner that is not declared lost. `declare-lost` does not do this, because it is routine, and a wrong one would become a stale read.

| Rejected by reading | Why |
|---|---|
| LIST skips a closed group | A short listing is a silent wrong answer, on which `rclone sync` deletes the last copy |
| A second flag on each lost node | The usual repair is a new disk under the old name, and that registration clears the node's flags |
| The map names the surviving slots | The leader cannot tell a restarted survivor from an empty disk |

The design showed a second closed state. After 4 lost disks and a power loss, each of the 8 survivors has 7 unsynced sources and needs 8, although every
object is intact. The command reopens that group without a loss.

An empty owner must not sync from no source while another owner has records. That one may have a rebuilt index, and would discard it.

The first version of that rule counted every record. An independent model-run test of the data path found that one refused PUT, staged on a new disk,
then kept a group with 12 lost owners closed for ever. An owner that has never synced and has no unverified index now reports no records
(`RefusedWriteOnNewDisksDoesNotBlockReopening`).

**Tests.** `LostGroupTest` for 6, 9, 11 and 12 disks, and the cases of `lost_object_test.cc` that call `accept_loss`.

**Cost.** A new command, method and map field, from feature version 3. With fewer than 3 remaining owners, keys can vanish or revert, as the command says first.
