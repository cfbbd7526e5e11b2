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

## Every ending, with the real clients

A mock server sent half of 4 MiB and then ended the connection. Each cell has two runs: the retry fails too, or succeeds. **Wrong** is exit status 0 with other bytes.

| Client | Length, close | Length, reset | Chunked, close | Chunked behind HAProxy |
|---|---|---|---|---|
| Ruby 3.1 `Net::HTTP.get` | Wrong | Error or right | Error or right | Error or right |
| Ruby `read_body`, `open-uri` | Wrong | Error, or wrong by appending | The same | The same |
| boto 2.49, urllib, `requests` 2.28 | Wrong | Error | Error | Error |
| LWP 6.68 `get` with a check of `X-Died` | Wrong | Error | Wrong | Error |
| LWP `mirror` | Error | Error | **Wrong** | Error |
| PHP 8.2 `copy` | Wrong | Error | Wrong | Wrong |
| LWP `getstore`, PHP `file_get_contents` | Wrong | Wrong | Wrong | Wrong |
| GDAL 3.6 `/vsicurl_streaming/` | Wrong | Wrong | Wrong | Not run |

A reset is never worse than a close for these clients. We had withheld it from Ruby for its appending, but the close gives a wrong file in both runs. So LWP, boto 2, Ruby's own `User-Agent`, and requests
with neither a `User-Agent` nor an `Authorization` header, such as PHP's, now get it too. `test_incomplete_download_ends_with_a_reset_only_for_clients_that_ignore_its_length` replaces the test above.

Behind HAProxy, a reset changed nothing. Chunks would help there, but are not used: every successful download would lose the `Content-Length` that S3 sends, and `mirror` would become wrong.
The last two rows ignored every ending, also chunks with a reset.
