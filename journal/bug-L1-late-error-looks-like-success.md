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

## Behind two proxies

**Found by** an independent model-run fault test. With nginx's default HTTP/1.0 between two proxies, s3fs-fuse confirmed a refused write (4 of 4),
and its `mv` lost both keys.

**Cause.** The missing last chunk was the only signal that s3fs-fuse reads, and chunks are per hop. The inner proxy had to end its response by
closing, so the outer one completed it.

**Fix.** The early response declares a `Content-Length`, which proxies preserve: 128 KiB for the padding plus a bound of the result. Spaces fill a
success. The script then showed no loss with s3fs-fuse, mc, rclone, s3cmd and two versions of awscli, also with a killed gateway.

That alone made boto3 on urllib3 1.x stop retrying: it ignores a short body, and a parse error is final. So the gateway now resets the connection.
Omitting the early response behind a proxy was rejected, because nginx by default adds no header that reveals it.

**Tests.** `KeepAliveTest` requires the header instead of chunks. `LargestResultsFitIntoTheDeclaredLength` and `OperationThatOutlastsThePaddingStillSucceeds`
check the bounds. `test_late_failure_is_an_error_that_boto3_would_retry` fails without the reset.

**Cost.** About 144 KiB per operation that takes over 1 s. The padding ends after 4.5 hours. If a proxy turns the reset into a close, or the gateway is killed,
boto3 on urllib3 1.x reports the failure without a retry.
