# Rules for versioning and object lock

[What was built](versioning.md) varies some of these rules. `tests/models/versioning.pml` checks the rules with Spin, for one key.

## Problem

Today a saved version removes all lower ones, and a lower concurrent write is acknowledged and discarded. With versioning:

1. Every acknowledged PUT is a version.
2. Reads of the head are linearizable with PUTs, conditional PUTs and deletions of versions. The specification is a stack.
3. No owner removes a locked version.

The first design kept the head key with its rising tag, so that GET, LIST and cache validation stay unchanged. It added one index row per
version, ordered by the version's first tag. The deletion of the current version was a `KeyCommand` that writes a higher head, which links
the predecessor. **That design violates invariant 2** (counterexamples A to C). The rules below repair it. A PUT keeps its two rounds unless
a deletion overtakes it, and only the write-back of a read changes.

## Rules to build

Each macro removes its rule, and Spin then reports the violation.

| Rule | `WITHOUT_` | Violation |
|---|---|---|
| 1. An owner stores the row of a version even if its head is higher. A head that links a version stores that row too | `ROWS_BELOW_THE_HEAD` | The lower of two PUTs is acknowledged and lost |
| 2. To delete the current version, a ballot scans a write quorum for the predecessor. In the same step, each owner durably raises the key's **floor** to the tag of the ballot's base. Every commit reply carries the floor. A PUT that sees a floor above its tag runs a **refresh** before it is acknowledged: a command that scans again, and writes a new head if the result differs | `FLOOR_CHECK_IN_PUTS` | A |
| 3. A read whose write-back sees a floor above its tag starts again | `FLOOR_CHECK_IN_READS` | B |
| 4. The scan request also stores the base, so an owner's head is never below its floor | `BASE_IN_SCAN` | B, with two equal replies and no write-back |
| 5. The scan ignores the versions above its base | `SCAN_BOUND` | D |
| 6. A removal leaves a mark. The scan takes the rows of all replies minus the marks of all replies | `MERGED_REMOVALS` | An owner that missed a deletion makes that version the head again |
| 7. A version has an immutable **history tag**, which orders the rows. That of a PUT is its tag. That of a conditional write directly follows the history tag of its base, not the head's tag | `HISTORY_TAG_OF_THE_BASE` | C |
| 8. A change of retention takes effect whatever the head is, unlike today's revisions | `RETENTION_BELOW_THE_HEAD` | The lock is acknowledged without an effect, and a deletion follows |
| 9. A ballot finishes the previous entry even if the head is higher. Today's "has a tag at or below the object's: finished" is wrong for removals and locks | `FINISHING_BELOW_THE_HEAD` | E |
| 10. A delayed write that would count as overwritten is refused, as an `OrderedWrite` is | `REFUSAL_OF_DELAYED_WRITES` | It is acknowledged and is no version |
| 11. Enabling versioning fences the groups, and is acknowledged once a write quorum of each has the map. A write's mode is fixed with its tag | `FENCE` | A PUT that begins later, at a stale gateway, replaces the null version |
| 12. The null version can be locked only after a checkpoint's horizon has passed the enabling epoch | `CHECKPOINT_BEFORE_NULL_LOCK` | F |

Deletions and locks are commands of the key's one Paxos instance. A deletion reads the lock from a quorum within its ballot.

Rule 2 needs only that two quorums intersect. Their common owner stores either the PUT first, and the scan sees it, or the floor first, and the PUT sees that.

Two consequences belong in the manual. A PUT that overlaps the enabling may still replace the null version. A lock of a null version waits for a
checkpoint, which a stopped owner blocks; versions written after the enabling do not wait.

## Counterexamples

P, L and C are versions with rising tags. L and C are concurrent PUTs.

- **A.** C is the head. Its deletion scans, misses L and links P. L commits below that head and is acknowledged. Reads return P, but L is the head in
  either order of L and the deletion.
- **B.** L is on one owner, and a read has that reply. C commits, and its deletion scans the other owners. The read writes L back and returns it. The next
  reads return C and then P. This was a wrong guess: the first version of the model checked the floor only in PUTs, and Spin found the trace.
- **C.** As in A, but a PUT X with `If-Match: P` succeeds before the refresh of L. If X is ordered by its head tag, L lies between P and X, so the condition
  of X was false. With rule 7, X precedes L, and the refresh makes L the head.
- **D.** N is above the base, on one owner. The deletion links N under a tag below that of N, and a read returns N. A later PUT gets a tag between the two.
  N then reaches a quorum and hides the later PUT.
- **E.** A deletion commits on one owner, and its gateway crashes. A PUT raises the head. The next ballot takes the deletion as finished, misses its mark
  and locks the version.
- **F.** A PUT gets its tag before the fence, and stalls. The null version is locked. The PUT commits with the same tag, as today after a fence, and replaces it.
  So the fence alone does not protect a lock.

## Options rejected

These were rejected by reasoning. None was modelled or measured.

| Option | Reason |
|---|---|
| Every versioned PUT through Paxos | Adds the rounds of a ballot to each PUT, and contention on a busy key |
| No head record: a read merges rows and marks | The replies are no snapshot. One from before L and one from after the deletion of C yield P, which never was the head. It also changes GET, LIST and cache validation |
| Owners refuse a commit below the floor, and the PUT takes a new tag | A scan may have linked the first commit, so the PUT can take effect twice |
| An owner raises its head itself when L arrives | It must know every earlier removal, or it restores a deleted version |
| The Paxos promise instead of a floor | It does not tell which PUTs were overtaken, so concurrent PUTs of any key with a promise would run ballots |
| An overwritten delayed write becomes a lower version | It needs a tag above the versions visible at its arrival and below the later one. The key history has no such tag |
| A fenced PUT continues as a versioned one | Its first commit may have replaced the null version already, so it would have two version ids |

## Scale and state counts

3 owners with quorums of 2 stand for 12 owners with quorums of 10 and 8. Any two real quorums intersect, and the model offers no more than that.
It has the null version, two PUTs, up to two commands and one reader that reads without end. The checker tracks every state of the stack that the
history permits, and does not use the tags.

Measured with the commands of `tests/models/test_models.py` and `spin -DSCENARIO=NAME`, on one core of a loaded 32-core machine. All searches are exhaustive.

| Scenario | States |
|---|---|
| `RETENTION` | 3,861 |
| `NULL_DELETION` | 16,001 |
| `CONDITIONAL_PUT` | 170,119 |
| `ENABLING` | 191,876 |
| `TWO_DELETIONS` | 575,106 |
| `SLOW_READS` | About 1,114,000, by subtraction |
| All | 2,071,241, in 14 s and 416 MB |

The 13 tests take 49 s, about half of it in the C compiler. Two commands together with interleaved reads did not finish in 45 s, in an earlier form of
the model. That combination is unchecked: only `SLOW_READS`, with one deletion, interleaves the steps of a read.

## What the model leaves out

- Paxos itself. Ballots run one after the other, so there are no preempted proposers, renewals or cancellations. A gateway crashes only in `RETENTION`;
  elsewhere a stalled one stands for it. The stage, a ballot's first reads and its finishing of an entry are atomic.
- Changes of owners, lost disks and pulls, except for one atomic checkpoint. A commit reaches exactly a quorum. A sync must copy floors, marks and locks.
- Blobs. A removal must not free those of a version that a head still links, and a linked predecessor needs its pieces confirmed.
- The collection of marks, floors and tombstones. A mark or floor is needed at least until a checkpoint has passed every lower write. The collection of a tombstone
  must not remove version rows.
- ListObjectVersions and reads by version id. A PUT that crashes before its refresh leaves a row above the head's version, so a listing that sees one must refresh.
- Caches and the witness. A head that a command writes must be announced like any write.
- Suspension, multipart completions, tag revisions, lifecycle, bucket deletion, and the deletion of a conditional write's version. A delete marker is taken to be a PUT.
- Time: expiry and default retention, the release of a legal hold, governance bypass, and dates after the head has moved back.
- How a write is found to be delayed. The model only lets one be refused when a higher PUT is on a quorum.
- Progress. A read that starts again, or a refresh, can be delayed by further deletions.
