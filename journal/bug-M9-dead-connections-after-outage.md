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
