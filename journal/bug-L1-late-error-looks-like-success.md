# L1: a failed copy looked like a success

**Found by** an independent model-run test of the clients. On a cluster that was 59% full, `mc mv` exited 0 and 24 of 24 objects
existed under neither key. After a partition of 4 s, mc, s3fs-fuse and delta-rs lost files too.

**Cause.** After 1 s a long operation sends status 200. A later error was a complete response with a complete `Error` document, as
in S3. These clients do not look at the root element, so they deleted the source.

**Fix.** `HttpConnection::finish_early_response` closes the connection before the document's closing tag and the last chunk, for
every error.

| Option | Outcome |
|---|---|
| Omit only the last chunk | Not enough by reasoning: a streaming XML decoder returns at the end of the root element, without reading on |
| Omit the whole document | Safe, but `curl` and a packet capture no longer show the reason |
| Truncate only a 5xx | A late 412 or `NoSuchUpload` is a failed move too |
| Send no early 200 | pyarrow abandons every copy that takes over 3 s |

**Tests.** `KeepAliveTest.LateErrorCompletesNeitherTheResponseNorItsDocument` and `LateClientErrorIsTruncatedToo` replace
`LateErrorArrivesInTheBody`, which required the bug.

**Cost.** A client sees a transport error instead of the code. An SDK repeats the request, also after an error that is final; the
repetition normally gets that error within the first second, with its own status.
