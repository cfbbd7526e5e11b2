# Links to blobs in other placement groups: the model

This design was not built; [tails](tails.md) replace it. Its model is `tests/models/blob_links.pml` of commit 9a00ba7f.

## Problem

A blob lies in the group of its key, so a large object fills 12 disks and a copy moves every byte. The sketch was: place large stripes
by their own id, keep a manifest in the record, and let a copy add a reference. Today an owner stores a record and its links in one
step. Across groups no such step exists, and the sketch says neither when a reference is added nor who removes it.

- **Safety:** the blob of a version that is visible, or can become visible, is intact on a write quorum.
- **Collection:** when no collection step is enabled, each piece and each link belongs to such a version.

## Rules to build

The **key group** holds the write record, and the **blob group** the pieces. The order is: upload, stage, link, commit, and later release.

| | Rule |
|---|---|
| R1 | A link is a record in the blob group, named by (blob id, id of the linking write). Each write has its own, and inherits none: a PUT, part, copy, completion, revision, re-encoding, and the copy that a ballot or a date correction makes |
| R2 | The stage lists the blobs, and is on 10 owners of the key group before a link is sent |
| R3 | An owner confirms a link only if it durably has the link and its whole piece. A piece that is only retained for downloads does not count |
| R4 | The commit is sent after 10 counted owners have confirmed each link. That also binds whoever commits the write for its gateway, so the links precede the proposal to Paxos. If a link fails, the gateway withdraws the stage, and a copy reads its source again |
| R5 | A link is a version and not a stage, so no horizon removes it. An owner frees its piece with its last link, without asking another. Blocks without a link wait for the horizon, as today |
| R6 | A link is released only on proof that its write cannot be visible: a saved successor, a withdrawal, a committed checkpoint of the key group that removes the stage, or the deletion of the bucket. A timeout, the horizon alone, and the discarding of an old or moved shard are no proof |
| R7 | The step that removes the record queues its releases durably. Owners pull the queue like records, and repeat a release until 10 owners of the blob group have it |
| R8 | A release is a tombstone above the link, and is accepted at any time. A link carries its write's begin epoch, and the blob group's horizon refuses it. A checkpoint of the blob group collects the tombstone only once its horizon has passed that epoch |
| R9 | A re-encoding is a revision with new blobs. It reads them back before its commit. The old blobs are released by R6 |

A copy needs no lock on its source and no second read. By R3 each confirming owner has ordered the link before its own free, and keeps
the piece until that link's release. A copy of a copy links the blob itself, so no chain forms. The two groups never compare horizons.

## Counterexamples

Each is a shortest trace of a breadth-first search that starts with a saved object. The first four searches had only copies.

| `WITHOUT_` | Rule | Trace | Result |
|---|---|---|---|
| `LINK_BEFORE_COMMIT` | R4 | The copy commits. The source is deleted and released before the copy's link arrives | Loss |
| `PIECE_CHECK` | R3 | The source's release frees two pieces. One of those owners then confirms the copy's link | Loss |
| `PERMANENT_LINK` | R5 | The copy commits. A checkpoint of the blob group removes its link as a stage. The source is deleted | Loss |
| `COMMIT_RESOLUTION` | R6 | The commit times out and its link is released, but the commit can still take effect. The source is deleted | Loss |
| `LINK_PER_WRITE` | R1 | A revision shares the link of its base. Its withdrawal releases that link | Loss |
| `SAVED_SUCCESSOR` | R6 | A re-encoding's commit is sent, and the old blob is released while reads still return the old version | Loss |
| `VERIFICATION` | R9 | A corrupt re-encoding commits | Loss |
| `STAGE_BEFORE_LINK` | R2 | A link arrives and the stage never does, so nobody releases the link | Leak |
| `DURABLE_RELEASE` | R7 | The record is removed, and the sender of the release crashes | Leak |
| `RELEASE_TOMBSTONE` | R8 | One owner has the link and misses the release. The checkpoint copies the link back to all | Leak |
| `LINK_HORIZON` | R8 | A paused gateway's link arrives after its tombstone was collected | Leak |

## Do the fields of format 4 suffice?

This section is from reading the code. **The manifest suffices; the blob group and the release queue need new records.**

`BlobReference` has the id, size, layout and placement hash. Block checksums do not cover the key, so a copy rewrites none.

| Missing | Why |
|---|---|
| A key kind for links, with blob id, linking write id and placement hash | Only bucket and name select a key's group. The link should also name the linking key, for audits and reports of lost objects. It must not belong to the source's bucket, whose deletion drops its records on every node |
| A queued release: a record state in the log, the index and the pull | A removed record leaves nothing today. The state must keep the blob list, survive checkpoints and index rebuilds, and be storable on a full disk |
| An id per stripe | A blob has the id of its write, and the `E` row is keyed by that id. Two stripes of one write can fall into one group. The type suffices; the derivation is new |
| A `WriteKind` for re-encodings | As a second revision it could count in `has_later_tag_revision`, and a concurrent tag change would succeed without an effect. `is_obsolete_stage` compares blob lists, so it would not match a stage of the other encoding |
| An offset in `BlobReference`, only if UploadPartCopy of a range is to move no data | A reference covers a whole blob |

A copy can also link an existing blob, by giving it the placement hash of the source's key. The source's record is then a local link. The model has no local links.

## Options rejected

The first two rows are model runs. The others are reasoning.

| Option | Why not |
|---|---|
| A link as a stage, like a completion's today | `PERMANENT_LINK`. Confirming it after the commit fails when the gateway crashes in between |
| A link per key; a gateway that releases | `LINK_PER_WRITE`; `COMMIT_RESOLUTION` and `DURABLE_RELEASE` |
| A reference count | Repeated and lost messages change it, and owners cannot merge two counts |
| Blob groups that poll the key groups, instead of R2 and R7 | It saves a round, but its cost follows the stored links and not the deletions, and an absent record needs a checkpoint as proof. It remains useful as an audit |
| Mark and sweep over the cluster | It needs every group available, and a barrier against copies that move a reference behind the scan |
| Leases on links | Safety would depend on clocks, and an outage would lose data |

The price, calculated: one more round for a write with placed blobs, and one link per stripe for every linking write, even a tag change.
For 10 GB in stripes of 64 MiB that is 150 links, or 1,800 owner records. Revisions might share the links of their content; that is not modelled.

## Abstractions

- **The key group is one state per write.** Its own protocol is assumed: a saved successor, a withdrawal and a checkpoint are final, whichever owner learns of them.
  `COMMITTED` covers a commit in flight and on any number of owners. It may be read, saved or, by a checkpoint, removed at any time, which includes more than really happens.
- **The blob group has 3 explicit owners and a quorum of 2**, because each frees on its own. That keeps an owner that misses a link or a release. Safety uses no intersection of quorums: each
  confirming owner keeps its piece, so the argument carries over to 10 of 12. Spin does not check that step.
- **A run follows one blob.** The groups of other blobs confirm everything. They can only delay a commit, so this also covers a manifest of many stripes.
- **A horizon is one flag per write and group**, set in any order and only by the checkpoint. An earlier refusal equals a lost message.
- **Crashes and pauses** are steps not taken. Both invariants are checked in every state, so collection is checked with each gateway stopped at each step, and again after its late messages.

## State counts

Three writes: a PUT, followed by a copy and a copy of that, by a re-encoding and a copy, or by a re-encoding and a revision. Each can fail or be deleted.
Measured with Spin 6.5.2 on one core of a loaded AMD EPYC machine.

| Model | States | Transitions | Time |
|---|--:|--:|--:|
| Both blobs at once, deletions as state, separate replies | Over 4,299,611 | Over 64 million | Stopped at 45 s |
| Both blobs, deletions and replies as single steps; one re-encoding scenario | Over 1,829,605 | Over 22 million | Stopped at 15 s |
| One blob per run (committed) | 406,612 | 3,913,574 | 2.5 s, 179 MiB |

The 12 tests take 32 s, mostly to compile. Temporary assertions showed that quiescence is reachable with only the copy of a copy left, and with a re-encoded object whose old blob is freed.

**A wrong guess.** `WITHOUT_SAVED_SUCCESSOR` passed at first. It removed the old version from the key group too, which ended its claim to the blob. It now only releases the link.

## What the model leaves out

- Lost disks, moves, leases, splits and fences. Links and queued releases must follow the rules of records there. A full owner omits stages from a sync, and a stage that all owners lose leaks its links.
- Repair beyond one step. A failed copy can leave a link to a blob that is already freed, so the blob group must ask the key group before it reports a lost object.
- Tags and Paxos. That a late re-encoding revives no deleted key rests on the existing rules for revisions.
- Multipart uploads as such: a completion is treated as a revision. Also version histories, and the two listings of a bucket's deletion.
- Downloads of a superseded version, whose renewals must now reach each blob group.
- Liveness. A release waits while its blob group lacks 10 owners, and a failed write's links wait for a checkpoint of its key group.
