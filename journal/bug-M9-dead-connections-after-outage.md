# M9: a gateway kept dead connections after a reboot or a partition

## Found by

Independent model-run tests of maintenance and of the clients.

## Symptom

For seconds after two nodes had returned and caught up, writes failed once two others were leased or killed.

## Cause

TCP doubles its retransmission timeout, so a connection stays silent for up to as long again as the outage. An unanswered
ping replaces a connection only after a call has timed out, so that calls survive a pause of the peer.

## Fix

After an unanswered ping and four retransmission timeouts in a row, which `TCP_INFO` reports, the client tries a second
connection. If the peer completes its handshake, the old connection is replaced without a backoff. A repeated connection
attempt lasts 1.5 s instead of 3 s, because the retransmissions of a SYN back off too.

## Tests

`test_gateway_uses_nodes_at_once_after_a_partition`.

## Cost and rejected options

The pending calls of the replaced connection fail, and their rounds repeat them.

- A reset when the map marks the node up would miss a partition between only the gateway and the node.
- `TCP_USER_TIMEOUT` would fail the calls while the outage lasts, and also ends the connection to a paused peer whose window
  is full.
- A second connection without the kernel's count would replace a working connection on a saturated link.

## The server's side

An independent model-run test of request histories showed the symptom again, if the partition began while the node owed a reply. The
node's socket then backs off. After the partition it acknowledges the gateway's segments, so the gateway counts no timeout, but every
reply waits for the node's next retransmission. A PUT failed 5.7 s after a partition of 14 s.

After 2 s without any frame from a host, the server now resets each connection of that host at its next frame if its own count is four
or more. A paused client with a full window leaves the count at 0 (measured after 15 s).

The first attempt measured the 2 s per connection. It passed G4's script, whose link drops nothing. With that link's queue cut to 500 kB,
it reset starved connections: two runs had 15.1 and 12.0 MB/s instead of 15.9 and 17.1, and one had 307 failed reads. Per host, three runs
had 14.9 to 16.7 MB/s, against 15.7 to 16.4 without resets, and no error but `SlowDown`. A host's only connection can still be reset on
such a link: with one gateway thread, two runs had 1 and 3 reset sockets instead of none, and no failed read.

A round gives up on an owner whose call fails after 1 s of silence, and the frame that causes the reset can itself be a late retransmission.
So a client that has retransmitted during the silence tries a new connection before it fails the calls, and ends the silence if the
peer answers. That delays their failure by at most 1 s.

Tests: `RpcCallTest.ServerInBackoffEndsTheConnectionOfAClientThatReturns` and `ResetAfterAPartitionEndsTheSilenceOnlyIfThePeerIsRunning`,
which failed before, and `ServerInBackoffKeepsTheConnectionWhileRequestsArrive`.

Probing after any unanswered ping was rejected again, because of saturated links.

## A server that reads no frames

A model-made review found that a server with 32 MiB of unsent replies reads no frames, and so never reset. It now asks the kernel every 100 ms when input last arrived, and treats that like a frame.
`RpcCallTest.CongestedServerInBackoffEndsTheConnectionOnlyAfterAnOutage` failed before. If unread requests have also filled the receive window, nothing arrives, and the connection
still ends only at the next retransmission, or after a call and a ping have timed out.

The server now always reads. While it is congested it defers the requests, and charges them to the existing limit of 64 MiB per method, so the kernel is no longer polled.
`CongestedServerWithAFullReceiveWindowEndsTheConnectionAfterAnOutage` was the expected failure; we have not tried the case on real processes.
Request credits on the client were rejected by reading: a call that times out would return its credit while the server still holds the request, and older clients have none.

## The reset on a lossy link is no bug

It takes four retransmission timeouts in a row, so the connection has delivered nothing for 3 s, and TCP's next attempt comes after 6.2 s or more. A round gives up on an owner after 5 s of silence, so it could not have used those replies,
and it repeats a failed call. With one gateway thread and the queue of 500 kB, three runs had 17.0 to 20.0 MB/s, against 17.3 to 19.6 with the reset disabled, side by side. No run had an error but `SlowDown`.
