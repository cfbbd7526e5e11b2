# L30: every upload of ffmpeg was discarded

**Found by** an independent model-run test of the clients, without a fault. The fix of [L17](bug-L17-abandoned-copy.md) caused it.

**Symptom.** `ffmpeg -method PUT` to a presigned URL exited 0, and 0 of 42 videos were stored. Release 0.2.0 stored them.

**Cause.** ffmpeg closes after its last chunk, and reads no response. We took every close before the response for a timeout.

**Fix.** A close does not cancel a request whose `User-Agent` begins with `Lavf`, or that has `Icy-MetaData`, which ffmpeg also sends with `-user_agent`.
Such a request is not probed either. An incomplete body still stores nothing.

An independent model-run test of that fix lost 12 of 12 videos with `-icy 0 -user_agent NAME`. So the order `Transfer-Encoding`, `Accept`, `Connection`, `Host` also identifies ffmpeg
(`FfmpegIsAlsoKnownByTheOrderOfItsHeaders`). With both options behind an HTTP proxy that rewrites that order, nothing does, and the upload is still discarded.

**Rejected by reasoning.** A rule for all clients, that a close right after the last byte is no timeout. After a partition, an abandoned request and its FIN also
arrive together, and a presigned request on a new connection shows no delay. L17's first and fifth tests lost data in that way. A client or proxy that only closes its output
still reads the 400, so only one that ignores every response fails silently.

**Tests.** `LostCloseTest.WriteOfFfmpegCommitsAlthoughItClosesAfterItsLastByte`. The first script now stores 24 of 24 videos, directly and behind HAProxy, over HTTP and HTTPS.

**Cost.** As in 0.2.0, a delayed write of ffmpeg can take effect after a later write of its key, and ffmpeg never learns of an error.

## Behind HAProxy in HTTP mode

In a model-made test with both options and `option abortonclose`, 0 of 12 uploads were stored, against 12 with release 0.2.0. We had assumed that the proxy rewrites the order, but it only removes `Connection`.
So a request whose first four headers are `Transfer-Encoding`, `User-Agent`, `Accept` and `Host` now counts as ffmpeg too, and all 12 are stored (`FfmpegIsDistinguishedFromRubyBehindHaproxy`).
Their order alone would also exempt Ruby's `Net::HTTP`, which does wait for its response. The first attempt compared the first entries of `HttpRequest::headers`, and stored nothing, because the parser sorts them.

## Why the rest has no fix

Take a client that no header identifies, and this input of the gateways: a PUT of B to a key, which is acknowledged, and then a PUT of A to that key together with its FIN, on a new connection. Two executions give these bytes at these times:

| Execution | The right content |
|---|---|
| The client sends A after B, and closes without reading | A |
| It sent A first, timed out and closed, while a proxy or a partition held both. Then it sent B | B |

A gateway that decides from its input is wrong in one of them. We keep B, because it was acknowledged and A never was. These narrower rules fail too:

| Store A if | Counterexample |
|---|---|
| Its FIN follows within 200 ms, on a connection without a gap | A prototype passed L30's expected failure, but the second execution has that timing too |
| The key is absent | Replace B by a DELETE. The object then returns |
| Its date is current | A presigned request has no time of sending, and a client's clock may be ahead |
| It is chunked, or has `Connection: close` | curl and Ruby send chunks too, and a proxy may add that header |

## The signature's date

That argument missed one fact: an upload is not sent before it is signed. A closed presigned upload is now [stored for every client](abandoned-writes.md#rule-2-a-closed-presigned-upload-is-stored),
unless its key has a recent acknowledged write from after the signature. Tests: `ClosedUploadTest` and `test_presigned_upload_is_stored_although_its_client_closes`.
