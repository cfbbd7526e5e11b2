# Ordering abandoned writes by the key's history

**Problem.** The gateway tried to learn whether its client still waited. TCP cannot tell that through a proxy, and each fix of
[L17](bug-L17-abandoned-copy.md) needed another list of clients, which caused [L29](bug-L29-browser-takes-probe-for-success.md),
[L30](bug-L30-ffmpeg-upload-is-discarded.md) and [G19](bug-G19-shared-invocation-ids.md). A paused gateway with an open connection undid 5 of 5 later PUTs.

**Decision.** A model-made review proposed three rules. We built them with the changes below. `docs/protocol/write.md` has the result.

## Rule 1: a delayed write gives way to later ones

| Proposed | Built | Why |
|---|---|---|
| Give way to a version that was staged after the arrival | To one whose request arrived later | Otherwise an abandoned PUT that commits during a long copy undoes the copy: the loss that the rule should prevent. Test: `SupersedesAnEarlierRequestThatWasCommittedAfterItsArrival` |
| Every stage reply has the age of the highest version | A write that is over 250 ms old asks with GetTag | One mechanism also covers a stall after the stage or within Paxos, and a prompt write pays only for the age in its two requests. Writes within 250 ms of each other stay unordered |
| Three owners prove the order | Seven, about any of their versions | On a busy key the owners name different highest versions, so three may never agree. Seven is the lowest count that is safe without agreement |
| Only committed versions count | The write also waits for a later staged one | It could otherwise take a tag above a write that is acknowledged a moment later |
| `tcpi_last_data_recv` is the arrival | It is an estimate. A success without an effect needs 250 ms more | The kernel counts ticks, and by reasoning a descheduled virtual CPU delivers them late. An age that is too high would acknowledge and drop the next write of a sequential client. Between the two bounds the answer is 503 |
| The date rule deletes the stage's proposal | It stays | Only it makes a later write supersede one that stalled after its check on a gateway whose clock or map is ahead |

We also considered committing the delayed write with a tag just below the later one. That needs no further round and would keep it as a
version of a versioned bucket. It needs a free counter below every tag, and a checkpoint may collect a later tombstone before the commit
arrives. Versioning has to revisit this: an overwritten write is acknowledged and discarded.

An independent model-run test found two gaps of the fallback to dates, after a restart of all owners: a tag revision has no date (18 of 18 undone), and a collected tombstone
has no tag (15 of 15). The revision's id and `max_write_duration` now stand in. An early horizon of a full group can still collect a tombstone sooner.

Conditional writes and completions first had the same 250 ms. On three contended keys without a fault, 73 of 7,316 requests then got 503, against 0 of 6,793 with release 0.3.0: Paxos
lets later writes overtake one that backs off. They are now judged only after a step of 1 s that was no backoff. That run then had 0 errors in 4,184 requests. One that only contends can therefore still follow a later write, unless its client closes or retries.

The committed arrivals are in a direct-mapped array of 384 KiB per node, so a commit allocates nothing. The pending writes replace the proposal table.

**What remains.** [L39](bug-L39-commit-in-transit.md), [L40](bug-L40-contended-write-follows-a-later-one.md) and [L43](bug-L43-long-self-copy-is-refused.md) were open, and led to [the queue of a key](queue-of-a-key.md). If the key's highest tag is ahead of
both gateways' clocks, a write that stalled after its check and a later one take the same counter, and their clocks decide. A body that does not fit into the
socket of a paused gateway arrives only afterwards, so it counts as held before the gateway.

## Rule 2: a closed presigned upload is stored

We first built the proposal: cancel only if the key has a version of another signature, dated after this one. For Signature Version 2, boto3's default, which has no
date, the silence of the connection stood in. An independent model-run test lost acknowledged writes with curl, which had timed out and closed: 8 of 8 with version 2 and a paused
gateway, 4 of 4 behind an HAProxy that redispatched, and 8 of 8 if the later write used the same URL. Release 0.3.0 lost none.

So a closed upload now replaces a version only if that is dated before the signature, is 15 minutes old, or is itself a closed upload, which hidden metadata records.
Where both readings are possible, the acknowledged write wins over the one that nobody waited for.

A second model-run test signed the URL on a clock that was 30 s ahead, and the abandoned upload undid a PUT. A date that is ahead of its request is now ignored. Otherwise the version must also
precede the earliest time at which the connection allows the request to have been sent. That includes its wait in the socket of a new connection, which is measured before the first read reopens the window.
[L41](bug-L41-late-close-counts-as-acknowledged.md) describes when a close counts.

The rule still discards a deliberately closed upload over a recent acknowledged write, if its URL is older or has version 2. Release 0.3.0 stores that for ffmpeg, so its `User-Agent`
and `Icy-MetaData` stay in the client table. The recognition by the order of headers is gone: the uploads that needed it are now stored by this rule.

## Rule 3: a retry cancels its earlier attempts

The proposal moved the records from the monitors to the owners. We left them at the monitors:

- A change of a bucket has no owners. Test: `BucketDeletionDoesNotOutlastItsRetry`.
- A retry that ends before its stage, as with a 412, never reaches the owners.
- Beside gateways and nodes of 0.3.0, only the monitors' records work, so both mechanisms would have been needed.

The `User-Agent` no longer matters. An attempt that arrived 250 ms before its retry is left to rule 1, so a forked process succeeds. Any other one
is refused unless its date is later and it arrived later. The response to a retry still takes 50 ms.

## The probes

Those after a delay within the gateway are deleted, with the padding probes and their lock: rule 1 covers that delay for every client. Those before a request that
shows a gap or an old date stay. They prevent a reproduced loss that no history shows: a partition held boto3's copy, which then arrived while its FIN was still in
TCP's backoff. Test: `HeldWriteDoesNotCommitUnlessItsClientAnswers`.

## Beside release 0.3.0

The new fields are appended, so no feature version gates them. An old node returns no history, and the dates then decide between a commit and 503.
A write of an old gateway has no age, and counts as having arrived with its stage.
