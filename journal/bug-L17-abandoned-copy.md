# L17: an abandoned copy ran later, with later bytes

**Found by** an independent model-run test of the clients, without a fault. pyarrow gave up on a copy that waited silently for
buffers, repeated it, and rewrote the source. The first copy then opened that source and overwrote the moved file: 2 of 828 moves.

**Cause.** The wait preceded both the keep-alive and the read of the source. Only a failed write showed a disconnect, so a
request that had waited, also in the socket of a paused gateway, began whenever its turn came.

**Fix.** A copy opens its source first, and waits for buffers under the keep-alive. No write of any kind begins, or continues after a
wait for buffers, if the client has closed its side and its last byte is over 1 s old. `TCP_INFO` gives both without an event of the loop,
which a gateway that has just resumed has not seen yet. A write that has begun can still take effect after its client has left.

An independent model-run test broke that twice: after a partition, the request and its FIN arrive together, and a TLS `close_notify`
counts as a last byte. So a request without a body, such as a copy or a DELETE, now gets no such second.

A second test showed that "together" was wrong: after a retransmission timeout the client sends only the request, and its FIN waits for
the gateway's delayed acknowledgement. The check now sends that at once with `TCP_QUICKACK`, and a copy checks again after it has opened
its source.

That sufficed only on loopback, where the FIN arrives within the system call. So a write without a body now waits for twice
`tcpi_min_rtt` plus 1 ms, if the gateway has sent nothing on its connection for 200 ms, TCP's shortest retransmission timeout.
`tcpi_rtt` was the first choice, but it includes the client's delayed acknowledgements.

A third test found that a write with a body still had its second: a PUT that a paused gateway had received whole undid a later PUT. Now
every write is checked without a grace after its last byte, and so no writer may half-close. A review and a fourth test, with a
round trip of 10 ms, then found these:

| Gap | Fix |
|---|---|
| HTTP/1.0, nginx's default, gets no whitespace, so no write failed and a copy outlived its client | The keep-alive checks the connection every second, for both versions. A late error always had its own status there |
| A copy that ended within 2 s of the close committed. So did a batch deletion, a tag change and a conditional DELETE after their reads | A check before each commit, and before each key |
| A copy or DELETE with an empty chunked body skipped the check, because nothing reads that body | The route says whether its operation reads a body |
| `tcpi_last_data_sent` was the wrong signal: 100 Continue resets it, and so does the retransmission of the previous response (6 of 10 runs) | The connection measures the gaps in its input |
| Behind HAProxy, `tcpi_min_rtt` is the proxy's, and the FIN came one client round trip later (10 of 10) | 250 ms for a request whose date is 2 s old |

The date alone would make every write of a client with a slow clock wait, so it first counted only after a gap of 2 s or on a new connection. The
fourth test's script then lost 0 of 5 copies in each of its three modes. It still lost 10 of 10 through nginx's shared connections, and 5 of 5
presigned PUTs, which have no date, behind HAProxy. So the age is now compared with the lowest of the connection's earlier writes, and without a date the gap
alone decides.

An independent model-run test found that the last check was still too early. A write then waited inside a gateway that was cut off from the nodes,
and chose its tag after the partition, above a PUT that another gateway had acknowledged meanwhile. So the object layer now asks its caller
after the reads that determine the tag: after each stage, and for a conditional write, revision or completion before each proposal. A later write
then either finds the abandoned one cancelled, or sees its proposal and sorts above it. Cancelling the task from a timer was rejected: the partition
can end between two ticks. A write whose commit or proposal is already sent still takes effect, and can supersede a later conditional write.

The changes of buckets had the same gap, by reading. A DeleteBucket that had waited for the monitors even looked up the name afterwards, and so could delete a
new bucket. It now checks after its last listing. CreateBucket and the CORS requests first wait for the leader, which costs a round trip, and then check.
`NoBucketChangesIfItsConnectionClosesDuringAWaitForTheMonitors` covers the three.

A fifth test lost 8 of 8 PUTs to a DELETE whose partition began before the last ACK of the handshake: the connection is accepted with the
retransmission, so it shows no gap. We had spared new connections the wait for its cost, and had given the unit test a gap to match, which was wrong. A connection's
first request now waits two round trips, and the test has both cases.

**Tests.** `test_abandoned_requests.py`. In `AdmissionTest`: `NoWriteCommitsIfItsConnectionClosesWithinOneRoundTrip` and its neighbors, of which
`CopyThatArrivesLongAfterItsRepetitionHasNoEffect` is the expected failure. In `KeepAliveTest`: those with `Disconnect` or `Version10` in their names.
`AbandonedWriteTest` cuts the gateway off at each step of each kind of write, and `NoWriteCommitsIfItsConnectionClosesWhileItWaitsForTheCluster` covers each operation.
`HttpTest.MutatedRequestsNeverStoreOtherBytes` closed its output at once, which would now have refused every mutation, so it waits first.

**Cost.** Two system calls per check, and an earlier acknowledgement. Two round trips for a write on a new connection or after 200 ms of silence. 250 ms after 2 s of
silence within a write, or before one that is presigned. The same for a clock that is 2 s slow, on a new, idle or shared connection. A client that closes only its output gets `RequestTimeout`.

## A lost close

We had concluded that no server can handle a lost FIN, because it receives the same bytes as from a waiting client with a slow clock. That was wrong: it
can send something. The case also takes only one fault. In a model-made test, a gateway was paused and cut off for 6 s. The FINs of boto3 were in TCP's backoff when it
returned, and a DELETE, a copy and a batch deletion each undid a later PUT, also behind HAProxy in TCP mode. Without the pause, the copy did.

**Fix.** Before a delayed write commits, the connection sends single bytes of its response, and waits until TCP has acknowledged each. The socket of a client that has left answers with a
reset. The object layer's check became a coroutine, so that the probes follow the reads that determine the tag. That script now lost no key in 7 runs, 5 of them behind HAProxy.

| Option | Outcome |
|---|---|
| The bytes of `HTTP/1.1 `, or a space after an early 200 | Chosen: the response is unchanged. With probes before every write, 14 clients passed their round trips over HTTP and HTTPS |
| Two probes | Lost 2 of 3 keys in 1 of 6 runs behind HAProxy 2.6. A packet capture showed that it notices its client's reset only at its next write, after its kernel has acknowledged that byte. Hence three |
| `100 Continue` | Not tried: it changes what each client and proxy must parse |
| TCP keepalive | By reasoning, a socket that is closing acknowledges it too, because it has no data |
| Refuse a request whose `x-amz-date` is old, or older than the key's version | It would refuse a client whose clock is slow by less than the 15 minutes that we promise |
| The `ttl` of `amz-sdk-request` | botocore sends it only with a retry, and the abandoned request is normally the first attempt |

A process that dies between a probe and the header resets the connection, so that no lenient client takes the fragment for a response. curl and Python reject it anyway.
That did not protect browsers behind a proxy: see [L29](bug-L29-browser-takes-probe-for-success.md), which also leaves a case of L17 open.
The status line lasts for three rounds of probes, and the padding for 341. Later checks of that request only look for a close.

A model-made review also found that a client's clock that is ahead, or a slow clock of the gateway, made a delayed request look recent. Ages may now be negative, the date excuses
a gap only after an earlier write on the connection, and a first request is also judged by its time in the socket.

**Tests.** `LostCloseTest`, `test_deletion_whose_close_is_lost_does_not_undo_a_later_write` and `DelayedWriteWaitsForItsCloseAlthoughTheClientsClockIsAhead`.

**Cost.** The first PUT of a client whose clock is 1 min slow took 368 to 383 ms instead of 259 to 277 ms, and its second one no longer than before (3 runs, loopback). A connection's first
write now also waits if it follows 2 s of silence. A write that is staged after more than 1 s waits for another 8% of that time, at most 313 ms, plus three acknowledgements.

## A proxy that hides the close

HAProxy 2.6 in HTTP mode keeps its connection after the client has left, unless it has `option abortonclose`, and the probes do not change that. In a model-made test, boto3 repeated a DELETE through
another gateway, and the first attempt then deleted a later PUT.

**Fix.** A gateway records each write whose `amz-sdk-request` has an attempt above 1 at a majority of the monitors, under a hash of the access key, `amz-sdk-invocation-id`, method and target. A write that has run for 250 ms, as
every probed one has, asks a majority before it commits, and fails if a higher attempt is recorded. Its client has then given it up, so no waiting client is refused. The records are in memory, and either call goes on after 500 ms without a majority:
a missing record only restores the former behavior. The witness's announcements would have needed no new method, but their hashes of 32 bits collide, and 65,536 of them last for only seconds under load.

**Tests.** `AttemptRegistryTest` (now `AttemptQueryTest`), `AttemptServiceTest`, two more cases of `LostCloseTest`, and `test_repeated_deletion_does_not_undo_a_later_write_if_a_proxy_hides_its_close`.

**Cost.** The method `RecordAttempts` of feature version 3. One round trip to the monitors for a retry, and for each check of such a slow write; a thread has one request in flight, which its writes share.

An independent model-run test found a gap. With a client timeout of 1 s and a pause of under 2 s, the write was not probed and so asked no monitor: 6 of 6 keys were lost.
The gateway now also asks if the kernel received the request's last byte 250 ms ago, which costs one system call per check. The cases of
`test_repeated_deletion_does_not_undo_a_later_write_if_a_proxy_hides_its_close` with 0.5 s failed before.

## A short delay before the socket

A delay of under 2 s in the proxy or the network still asked no monitor. In a model-made test, a proxy held the first DELETE of boto3 for 0.7 s, and 10 of 10 later PUTs were lost.
A query or a record without a majority was also skipped after 500 ms.

**Fix.** Every write with attempt headers is checked. It already sends a majority probe, which now carries the query, so `RecordAttempts` is gone. That probe precedes the
last replies that determine the tag, so its answer alone would be too early. Two durations close the gap: a check uses an answer only for 45 ms from the submission of its query, and otherwise asks again,
and the response to a retry waits until 50 ms after a quorum has recorded it. A record or query without a quorum fails the request with 503. The script now loses 0 of 10.

Let a check succeed at time T, with a query that was submitted at Q > T - 45 ms, and let a quorum have recorded a later attempt at R. Quorums intersect, so R > Q, or the answer would have had that record. The client
gets the response at R + 50 ms > T or later. So each write that follows the response begins after T, sees the staged proposal of the first attempt, and sorts above it.

| Rejected by reasoning | Why |
|---|---|
| `RecordAttempts` for each write | A further request to five monitors for each batch of writes |
| Ask only if `x-amz-date` is not current | It has whole seconds, and the client's clock may be ahead |
| The probe says whether any retry is recent | In a large cluster, one always is |
| Send each retry to all gateways | The monitors' traffic would grow with retries times gateway threads, during an overload |

**Tests.** `test_deletion_that_a_proxy_forwards_just_after_its_retry_does_not_undo_a_later_write`, `AttemptQueryTest`, and in `AdmissionTest`: `WriteThatArrivesJustAfterItsRetryDoesNotCommit`,
`NoStageDurationLetsAWriteCommitAfterTheResponseToItsRetry` and `AttemptFailsIfTheMonitorsDoNotAnswerItsQuery`.

**Cost.** A retried write takes at least 50 ms, and a write that is staged after more than 45 ms waits for a second probe. Both probe messages have a further field. With s3load patched to send the headers, 64 connections
wrote 2,014 to 2,053 objects of 4 KiB per second, against 1,874 to 2,060 before, and the monitors used 0.12 to 0.16 s of CPU time instead of 0.13 to 0.14 s (3 alternating runs of 5 s, tmpfs, 4 cores shared with other work).

## Probes on a slow link

`last_probe_time_` was the start of a round of probes. With a round trip above 300 ms, a round lasts longer than the second for which it counts, so each check of a batch deletion probed again.
A round now counts for at least 0.5 s from its end, which changes nothing for rounds of up to 0.5 s. Test: `BatchDeletionDoesNotRepeatItsProbesOnASlowLink`, whose 1,000 keys took 60 s before.

## What remains

In each case a proxy keeps the connection open and acknowledges the probes, so that TCP shows a waiting client. A server decides from the bytes that it receives and their times. The first two cases
each have a second execution with the same bytes at the same times, in which the request is valid and its client waits. The [guarantees](../docs/guarantees.md) forbid a refusal there, and an acknowledgement without effect loses a write that began after the PUT.

| Abandoned request | Execution with the same input |
|---|---|
| No later attempt has reached a gateway: the client gave up, or its repetition has no higher number. A PUT follows, and then the request arrives | A second client with the same key, whose clock is slow by the delay, sends the request after the PUT. Its signature is the same, because it depends only on the key, the date and the request. Beyond 15 minutes, both are refused |
| An attempt of the SDK for C++ reaches its gateway after its retry and a PUT, and its date is not before the retry's. That takes a retry within the same second, or a clock that is set back | A forked process with the same id ([G19](bug-G19-shared-invocation-ids.md)) sends the request after the PUT, with that date. The first attempt of the other process never arrived |

| Case | Expected failure |
|---|---|
| The client numbers no attempts | `CopyThatArrivesLongAfterItsRepetitionHasNoEffect` |
| It gives up, behind an HTTP proxy or a TCP proxy that acknowledges the probes | `LastAttemptThatArrivesAfterItsClientHasTimedOutHasNoEffect` |
| The monitors run 0.2.0, which keeps no records | `WriteThatArrivesAfterItsRetryHasNoEffectWithOutdatedMonitors`, with a backend that models them |
| The SDK for C++ retries within the same second | `WriteOfTheCppSdkThatArrivesAfterARetryWithItsDateHasNoEffect` |
| The close of an unknown client is lost | `DelayedWriteOfAnUnknownClientWhoseCloseIsLostHasNoEffect` |
| The close of a browser without TLS 1.3 is lost | `test_deletion_of_a_browser_whose_close_is_lost_does_not_undo_a_later_write` |

The last two need no proxy. Only data makes a closed socket answer with a reset, and each kind that may precede the outcome has broken a real client
([L29](bug-L29-browser-takes-probe-for-success.md), [L35](bug-L35-gdal-reads-only-the-status.md)): a part of the status line, `100 Continue`, a key update and the early 200.
To refuse each such delayed write instead would refuse every new connection of a client whose clock is slow.

An independent model-run test showed the first case behind the example HAProxy in TCP mode too, which we had recorded as fixed. A presigned DELETE was retransmitted while packets to its client were still lost, the proxy's kernel
acknowledged the probes, and 3 of 3 later PUTs were lost. A waiting client behind the same loss gives the same input, and HTTP has no message that a client answers before its response.
Refusing a delayed write whose key has changed since its `x-amz-date` was rejected by reasoning: a presigned request has no such date, and a client whose clock is slow could not overwrite its own object for that long.

Two further limits are choices, not impossibilities. The records are in memory, so during the delay 262,144 other retried writes evict one, and so does a restart of those monitors of the answering quorum that had it.
It is sent to all voters, so with five reachable ones that takes three restarts. And a retry that is refused before its authentication, as with `SlowDown`, is not recorded, because anyone could have sent it. Its client
then either tries again, or gives up without an acknowledgement.

## The order of arrival

The sections above describe release 0.3.0. [The key's history](abandoned-writes.md) now decides for every request that a gateway has received, which ends the cases of the
unknown client, the browser and the retry within one second. A request that is held before the gateway, without a close or a retry, is a documented limit:
`RequestThatIsHeldBeforeTheGatewayWithoutACloseOrARetryCountsAsNew`.
