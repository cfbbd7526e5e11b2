# L38: a failed download looked complete to some clients

**Found by** an independent model-run test of the clients. After five racks or the gateway had stopped, Python's urllib, `requests` on urllib3 1.26, Ruby's `Net::HTTP` and Perl's LWP
exited 0 with at most 3 of 48 MiB.

**Cause.** The connection ended with a FIN, and these clients do not compare the body with its `Content-Length`.

**Fix.** From the header of a streamed body until its last write, a close of the socket is a reset, also if the process dies. That applies only to urllib, `requests` and the SDK v2 for Node.js, which then report an error or retry. That SDK still exited 0 without a result in 1 of 4 runs, for a reason that we have not found.

**Failed attempts.** A reset for every client. awscli 2.9 retries a download after a FIN, but gave up at once after the reset. We then exempted only the clients that are known to check the length, and an independent model-run test broke that.
After a restart of the gateway, s3cmd, the SDK for Java 1.12 and HTTP::Tiny no longer retried, and Ruby appended its retry to the part that it had, in 6 of 6 runs. Our own run had missed it, because its racks stayed down.

**Test.** `test_incomplete_download_ends_with_a_reset_only_for_urllib`.

**Cost.** Two system calls for each streamed download of those clients. A server has no further signal once its header is sent, so the clients' defect remains for LWP, Ruby, PHP, GDAL and boto 2, for that `requests` over HTTPS,
and behind a proxy that turns the reset into a close.

## A short outage

The case is inherent, so the gateway makes it rare instead: after its header, a download tries again for 60 s. Before, it failed after at most
two rounds of 5 s, which a restart of five nodes exceeds.

| Option | Outcome |
|---|---|
| The reader waits | By reading: a copy and a download before its header would also wait, although they can still return 503 |
| The reader can be called again after an error, and the download's window does that | Chosen. It adds nothing to a successful read |

**Tests.** `test_download_outlasts_a_short_outage` and `HttpTest.DownloadOutlastsAnOutageOfUnderAMinute`. The expected failure became
`test_incomplete_download_looks_complete_without_a_length_check`, which asserted the documented outcome. Since 0.5.0 it is an expected failure again.

**Cost.** A download that reaches a lost piece holds its connection and its buffers for 60 s before it fails.
