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
