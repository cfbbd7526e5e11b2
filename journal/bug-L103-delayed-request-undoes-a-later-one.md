# L103: a request that a slow or paused gateway held undid a later one

**Found by** two model-run testers, on real processes.

| Trigger | Cause | Fix | `DelayedWriteTest` |
|---|---|---|---|
| 450 ms of delay on the gateway's link: 40 of 40 PUTs | The owner dated the request late by the delay of the query | The gateway takes its age at the reply; see [tickets](tickets.md) | `DoesNotUndoALaterWriteOverASlowLink` |
| A later removal of an absent null version: 10 of 10 | It succeeded without reaching the queue | It stages, waits for the earlier writes and reads again | `DoesNotUndoTheRemovalOfAnAbsentNullVersion` |

**Cost.** That removal now needs 10 owners and one durable round. Behind a link whose replies always take over 250 ms, overlapping writes of one key get 503.

## The gateway's own delay renewed a request

The kernel dates only the last byte of a socket. That is too late for a write with a further request pipelined behind it (5 of 5 later PUTs were lost), and for a body that exceeds the socket's buffer, whose
end arrives after the pause. We had written "none known" for the second, because a slow client sends the same bytes at the same times. That was wrong: before the first read, the socket is full and its last byte is old.

**Fix.** An arrival is now an interval. The owners record its end, and the write is judged from its start. `ReadDelayTracker` moves the start back after the gateway has not read for 300 ms:
by the age of the socket's last byte before that read, or for a request that input follows, to the last poll that found the socket empty.

| Rejected by reasoning | Why |
|---|---|
| Date the request earlier, also for the owners | A write in a second paused gateway could then undo it. And a wait of the TLS handshake would date it before the client's call, so that it could succeed without an effect |
| Date every request that follows a pause by its start | A client that has written through another gateway during the pause would get 503, also on a merely starved machine |
| `SO_TIMESTAMP` | TCP merges buffers, and keeps the later time |
| Date every pipelined request from the last empty socket | A client that pipelines writes of one key faster than they are served would get 503 without a stall |

**Cost, counted.** Two clock readings per poll, one system call per HTTP connection, and two after a stall. After a stall, which includes a wait for buffers, a large or pipelined write gets 503 if its key
was written within that interval by another connection. Only the longest stall of a body counts.

## Arrivals that the leader did not know

A new leader had none of its predecessor's, and a CreateBucket of an existing bucket reaches no leader (5 of 5 were undone by a paused DeleteBucket).

**Fix.** Every change of a bucket, user or role, and that CreateBucket, records its arrival at a majority of the monitors first. A request that arrived before the leader's election asks them once it knows
that leader, and so does a DeleteBucket once it has marked the bucket. The records are those of [retries](bug-L17-abandoned-copy.md), so no message changes and the monitors of 0.4.0 keep them too.

| Rejected by reading | Why |
|---|---|
| A new leader refuses all that arrived before its election | Every request that waits for an election would get 503 |
| Each monitor notes when it applied a bucket's last command | It covers no CreateBucket without a command, and the last entry is applied only at the election |
| That CreateBucket goes to the leader | rclone sends one before each upload, which would then wait for elections |

**Cost, counted.** One more round trip to the monitors per change and per such CreateBucket, and a second for a DeleteBucket that takes over 250 ms.

**Tests.** The three tests with `look_new` or `later_creation` in `test_abandoned_requests.py`, and in `DelayedBucketChangeTest`: `DoesNotUndoAChangeThatThePreviousLeaderHasAdmitted` and
`DeletionIsRefusedOnlyAfterALaterCreationOfTheExistingBucket`.

## Held uploads that close

A model-run tester showed that the exemptions went further than the argument below.

| Symptom | Fix | Test |
|---|---|---|
| An upload of ffmpeg beyond a paused gateway's socket undid a later write: 8 of 8 | It counts from the start of its wait | `test_uploads_of_ffmpeg_in_a_paused_gateway_do_not_refuse_the_last` covers the next paragraph |
| So did one whose packets were lost after the handshake: 8 of 8 | The first upload of a connection is cancelled if its key was written 250 ms after it may have been sent | `ClosedUploadTest.ThatWasHeldUndoesNoLaterWriteWhoeverSentEither` |
| A held presigned upload undid a later upload that had also closed | That one stores when it may have been sent | The same |

The first fix at first only judged the upload from that start, and recorded it by its end. A model-run review showed that of three uploads in one pause, the first then refused the others, for 23 of 24 keys. The owners now record the start too.

A lost last ACK of the handshake still hides the delay. The socket's count of retransmissions would show it, which was not tried.

## Two cases without a fix

In each, a PUT is acknowledged at second 2. At second 4, a new connection delivers a presigned upload of that key and its close. The gateways get the same bytes at the same times in both executions of a row.

| Upload | It must be stored | It must not be |
|---|---|---|
| Dated second 4 | The client signs and sends it at second 4, and reads no response | The signer's clock is 4 s ahead. The client sent it at second 0, and a proxy held it |
| Of ffmpeg, dated second 0 | ffmpeg starts at second 4, with a URL from before a placeholder's PUT | It ran at second 0, and a proxy held it |

No durable state separates them, and no probe, because the client has left in both. The default stores the upload. That is a choice: it loses nothing in the left column, which is plain use, and needs a held connection, and in the first row also
a wrong clock, to lose anything. Allowing for 15 minutes of skew would instead drop every such overwrite of a recent key, unseen by its client. With versioning, the PUT remains as a version.

## A further cost

After a gateway's pause of 2 s, a model-run review found 5 of 12 versioned keys without one of ffmpeg's earlier uploads, against none before held uploads were judged. Such an upload gets 503, which ffmpeg does not read. The last upload stayed in 24 of 24 cases.
