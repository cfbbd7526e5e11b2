# L111: a slow copy or completion had no version id, and a linked copy an unverifiable checksum

## The version id

**Found by** three model-run testers. With three nodes paused for 1.5 s, boto3 reported a success without `VersionId` and `CopySourceVersionId`.

**Cause.** After 1 s the gateway sends an early 200, and the headers of the result were dropped. An id is a position in the history, which the write got only at its end.

| Option | Why not |
|---|---|
| No early response in a versioned bucket | pyarrow abandons a request after 3 s, and boto3 after 60 s. A long copy would never succeed |
| Send the header block slowly | Proxies buffer it, and some clients time the whole block |
| Fix the id when the operation begins | Each copy would need a ballot and one more read, and would fail beside any write of its key |
| **Reserve the id with the early response** | Chosen. An operation of under 1 s pays nothing |

**Fix.** Before its early response, the gateway reads the head, and derives the id of a direct successor. The write's ballot takes that id if the head is still that version, and otherwise fails without an effect.
Completions and linked copies have a ballot anyway. A copy that rewrites at least 32 MiB, or under a byte rate, now has one too. A smaller copy, and a write whose ballot has begun its proposal, get no early response, like a PUT.
Whatever happens, a result with other version headers than its early response ends as an error.

**A mistake in the first fix,** which a model-run reviewer found. A direct successor of the head is below a failed PUT that is still staged, so that PUT later replaced an acknowledged completion or copy.
The gateway now reserves an id only if the key has no staged write, and a copy without a reservation keeps its own tag from feature version 5.
The operation's own stage counts too: one that is slow after its stage gets no early response, like a PUT. So does every one until a checkpoint has removed a failed write of its key.

**Tests.** `test_early_response_of_a_paced_copy_names_both_versions` fails with release 0.4.0. `ReservedVersionTest` has both outcomes of the ballot.

**Cost,** only with versioning enabled. An operation of over 1 s takes one more read, and gets 503 if its key is written after that. A write that arrived 250 ms later had that effect already.

## The checksum

**Found by** a model-run tester. A linked copy kept the composite checksum of its source but had one part, so nobody could recompute the value.

**Fix.** Such a copy keeps the sizes of the parts in its manifest, as a re-encoded object does. With over 256 runs of equal sizes, or from an earlier copy without them, it has no checksum.
If the request names an algorithm, a source of up to 5 GiB is rewritten, and the copy has the checksum of the whole, as in S3.

**Tests.** `test_copy_with_another_checksum_computes_it`, and `test_rename_moves_no_bytes_and_its_deletion_frees_them`. The latter had asserted the single part, and now asserts the source's parts.
