# O14: the status counted a piece that its node lacked

**Found by** seed 92025183 of the cluster simulation: a full owner stayed available for 17.7 s.

**Cause.** An owner waited 5 s before it reported any backlog, because a short one is normal under load. After a refusal for lack of space, that wait proves nothing more. Before it,
the owner had to learn of the write from a neighbor in the ring, which takes longer if that neighbor is full or frozen too. A pull that the owner had started itself, or that served a
barrier, a checkpoint or an audit, recorded no failure at all.

**Fix.** A refusal makes the slot unavailable at once if it proves that the piece exists elsewhere. That holds for a version in any pull, and for a repaired piece.
A refused commit of a client starts a pull from a sync quorum.

| Option | Outcome |
|---|---|
| Only a failed periodic pull is overdue at once | The first prototype. By reading, it leaves the second and the last row below unchanged |
| A refused commit makes the slot unavailable by itself | Rejected by reading: if all owners refuse it, all 12 slots would vanish from the status although nothing is missing |

`MissingPieceTest` runs each case at 5 phases of the periodic tasks. These are simulated seconds until the map shows the slot as unavailable:

| The owner | Before | Without the pull after a commit | With it |
|---|---|---|---|
| Refuses the piece and its record | 7.5 to 9.1 | 1.0 to 2.6 | 0.4 to 0.6 |
| Stores the record, and refuses the piece | 5.0 to 5.5 | 0.4 to 0.6 | 0.4 to 0.6 |
| Receives no request of the write | 7.5 to 9.1 | 1.0 to 2.6 | 1.0 to 2.6 |
| Follows a full owner in the ring | Not run | 3.0 to 4.6 | 0.5 to 0.7 |
| Follows a frozen owner | Not run | 2.6 to 4.1 | 0.4 to 0.6 |
| Cannot replace a damaged piece | 5.0 to 5.5 | 0.4 to 0.6 | 0.4 to 0.6 |

**Limit.** The status is a report, so it follows the disks with a delay. An owner with space keeps its 5 s to repair a piece. No lease depends on this, because its barrier repairs first.

**Cost.** A node whose disk is full for a moment can be unavailable until its next pull, 3 s later.
