# L114: ffmpeg exited 0 although the gateway had dropped its data

**Found by** a model-run tester of clients and connectors, with unchanged ffmpeg behind the packaged HAProxy.

| Symptom | Cause | Fix |
|---|---|---|
| With `-http_persistent 1`, 1 or 2 of 10 HLS segments were stored, and the others were not logged | ffmpeg pipelines its uploads and closes. Our first response after that caused a reset, which failed our next send and destroyed the requests that its kernel or the proxy still held | Once such a client has pipelined a request, it gets no further response, and its connection is served to the end of its input |
| Each planned restart lost a segment | After `Connection: close`, which ffmpeg never reads, the gateway read and discarded the next request | A drain ends the output instead, which ffmpeg sees after its next upload. The requests that still arrive are served |
| A refused upload of 94 MB looked successful | The gateway read the rest for 5 s, so that the client could read the error | It resets the connection. On a persistent one, it first skips a body that has fully arrived, because further requests can follow it |
| A stop cut downloads that read 16 KB in every second | It closed a connection whose write had blocked for 60 s. A proxy accepts bytes in steps of over 1 MB | That rule is deleted. A download has the same deadline as without a stop |

**Rejected by reasoning.** Going on after a failed send is not enough, because the reset has then destroyed the unsent requests. Sending the responses when the connection is idle
leaves some unread at the close, since ffmpeg drains only 1 KiB per upload. Sending none at all to a `Lavf` client would hang an HTTP proxy, which waits for each; so only pipelining proves that nobody reads.

**A wrong first version.** It ended the output as soon as the drain began. A model-run test of the fix showed that ffmpeg then finished its stream on the other gateway, and the old backlog
replaced the last playlist in 2 of 3 runs. The output now ends only after 100 ms without input, so a client that never pauses is served until `drain_timeout`. That test also showed that the DASH muxer does not reconnect, as in 0.4.0.

**Tests.** `UnreadResponseTest`, `HttpTest.StopWaitsForASlowDownload` and `test_ffmpeg_publishes_a_stream_on_one_connection`. `StopServesTheRequestThatAnEarlierHeaderHasInvited` asserted the close after 60 s,
and now asserts the ordinary deadline. The tester's scripts store all segments in 5 of 5 runs with and without the proxy and across two restarts, and cut 0 of 6 downloads.

**Cost, counted.** A client that has stopped reading delays a stop by 60 s plus its buffered bytes at 4 KiB/s, which is at most 36 minutes, instead of 60 s. `drain_timeout` still bounds that.
Behind an HTTP proxy with persistent connections, the response to each write of ffmpeg is 100 ms later. ffmpeg repeats the upload after which it sees the end of the output, which can add a version.
An error after the last byte still cannot reach it.

## A stop between two segments

**Found by** a later model-run tester: with segments of 8 s and a `drain_delay` of 5 s, each of 21 streams on a stopping gateway lost one, and 14 exited 0.
The stop closed the idle connection. After its next upload, ffmpeg read the previous response instead of the end, and took the upload for sent.

A stop now only ends the output of such a connection, and serves it until the client closes. `StopServesAnIdleClientUntilItCloses` fails without that.
A stream so delays a stop by up to two segments, and a silent client by the idle timeout of 120 s. That timeout lost an upload in the same way, in 7 of 8 streams, so it now only ends the output too, for up to an hour (`IdleTimeoutOnlyEndsTheOutput`).

**A fault of that fix,** which a model-run reviewer found. A lone gateway's restart waited for ffmpeg, which reconnected before the next process listened: 3 of 3 streams failed, and all clients were refused for 10.7 s.
Testing `drain_delay` was not enough, because a lone gateway has one by default. A stop now waits only if a health check has seen its drain (`StopWithoutALoadBalancerWaitsForNoIdleClient`).
Another stop can still lose a `vod` segment.

## Still open: uploads on separate connections

Without `-http_persistent`, ffmpeg sends each revision of a playlist on a new connection, a few milliseconds apart, and an earlier one can replace the last. `UnawaitedWriteTest` is an expected failure.

**An attempt that was undone;** the history has it as "Order ffmpeg's playlists". The gateway takes the kernel's timestamp of the connection's first byte, and converts it to the clock of the key's first owner by up to 4 round trips, which gives an interval. The upload stores that, and is a conditional
write that fails if the stored playlist's interval is certainly later. It then gets 400, because a proxy could repeat a 503. This applies to keys that end in `.m3u8` or `.mpd`, from feature version 5.

| Streams of 150 with an outdated playlist, in one run on a machine with a load of 50 | Without it | With it |
|---|---|---|
| One gateway | 38 | 0 |
| One gateway that is suspended for up to 40 ms | 7 | 1 |
| Two behind HAProxy | 19 | 5 |
| The same, suspended | 12 | 5 |

An earlier run of the last row, at a load of 80, showed almost no gain: 11 and 9.

| Rejected by reasoning | Why |
|---|---|
| Compare the gateways' own timestamps | Their clocks can differ by more than the gap, which would reverse uploads that keep their order today |
| The arrival times that the owners compute, without the tolerance of 250 ms | They have errors of 10 ms, and more if a gateway is suspended before it sends. A wrong verdict would refuse the last upload |
| The order of one gateway's `accept` calls | Each thread has its own listening socket |
| Check the stored time before an unconditional commit | The later revision may be only staged |

**Why it was undone.** Conditional writes of a key are serial. A model-run review remuxed 600 segments without a rate limit, on a machine with a load of 150 and with syncs of 10 ms. The playlists were complete after 4.7 s without it.
With it, they had 448, 85 and 0 segments after 48 s, because a full queue evicts the latest revisions. A version that lets a waiting revision leave once a later one is queued might work, and was not tried.

No gateway can exclude the loss. The client waits for nothing that a gateway does, so a proxy or one lost packet can deliver the second connection first.
