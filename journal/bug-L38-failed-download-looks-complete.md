# L38: a failed download looked complete to some clients

**Found by** an independent model-run test of the clients. After five racks or the gateway had stopped, Python's urllib, `requests` on urllib3 1.26, Ruby's `Net::HTTP` and Perl's LWP
exited 0 with at most 3 of 48 MiB.

**Cause.** The connection ended with a FIN, and these clients do not compare the body with its `Content-Length`.

**Fix.** From the header of a streamed body until its last write, a close of the socket is a reset, also if the process dies. That applies only to urllib, `requests` and the SDK v2 for Node.js, which then report an error or retry. That SDK still exited 0 without a result in 1 of 4 runs, for a reason that we have not found.

**Failed attempts.** A reset for every client. awscli 2.9 retries a download after a FIN, but gave up at once after the reset. We then exempted only the clients that are known to check the length, and an independent model-run test broke that.
After a restart of the gateway, s3cmd, the SDK for Java 1.12 and HTTP::Tiny no longer retried, and Ruby appended its retry to the part that it had, in 6 of 6 runs. Our own run had missed it, because its racks stayed down.

**Test.** `test_incomplete_download_ends_with_a_reset_only_for_urllib`. The expected failure for the rest is `test_incomplete_download_is_an_error_for_an_unknown_client`.

**Cost.** Two system calls for each streamed download of those clients. A server has no further signal once its header is sent, so the clients' defect remains for LWP, Ruby, PHP, GDAL and boto 2, for that `requests` over HTTPS,
and behind a proxy that turns the reset into a close.
