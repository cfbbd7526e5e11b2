# L38: a failed download looked complete to some clients

**Found by** an independent model-run test of the clients. After five racks or the gateway had stopped, Python's urllib, `requests` on urllib3 1.26, Ruby's `Net::HTTP` and Perl's LWP
exited 0 with at most 3 of 48 MiB.

**Cause.** The connection ended with a FIN, and these clients do not compare the body with its `Content-Length`.

**Fix.** From the header of a streamed body until its last write, a close of the socket is a reset, also if the process dies. With five racks killed, the first script now shows an error for all of them but LWP.

**Failed attempt.** A reset for every client. awscli 2.9 retries a download after a FIN, but gave up at once after the reset. So clients that are known to check the length keep the FIN.

**Test.** `test_incomplete_download_ends_with_a_reset_except_for_awscli`.

**Cost.** Two system calls for each streamed download of the other clients. A server has no further signal once its header is sent, so the clients' defect remains for LWP, for that `requests` over HTTPS,
and behind a proxy that turns the reset into a close.
