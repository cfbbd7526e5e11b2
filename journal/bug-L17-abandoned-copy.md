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

**Open, and no server can fix it.** If the FIN is lost, or a proxy does not pass it on, the gateway receives the same bytes at
the same times as from a waiting client whose clock is slow, and `x-amz-date` may be 15 minutes off. It must serve that client.
A cache of signatures does not help, because a repetition is signed again and may reach another gateway.

**Tests.** `test_abandoned_requests.py`, `AdmissionTest.NoCopyOrDeletionBeginsOnAClosedConnection`, `NoCopyOrDeletionBeginsIfItsConnectionClosesWithinOneRoundTrip`, `AdmissionTest.CopyThatWaitsForBuffersEndsWithItsClient` and `ResumedGatewayBeginsNoWriteOfAClientThatHasTimedOut`.

**Cost.** Four system calls and an earlier acknowledgement per write. Two round trips for a copy or deletion on an idle connection. A client that closes only its output gets `RequestTimeout` if its write has no body, or waits for over 1 s.
