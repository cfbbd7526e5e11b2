# L115: awscli exited 0 behind a proxy without a ready gateway

**Found by** a model-run tester of clients and connectors. With 5 nodes paused, each `aws s3 cp` over HTTP exited 0 without a message or an object.

**Cause.** HAProxy in TCP mode accepts and closes a connection for which it has no server. Current awscli [takes that for a success](bug-L25-awscli-ignores-a-reset.md).

**Fix.** Without a ready gateway, the example answers plain HTTP itself, with S3's 503. It still closes a TLS connection, which fails the handshake. Sending such connections
to an unchecked backup gateway was rejected by reasoning: it closes them again once the gateways are down.

**A hole in that fix,** found by another model-run tester: the 503 kept its connection open. HAProxy cannot give an HTTP connection to the TCP backend, so once a gateway was ready, it closed the next request
without a response. 20 of 72 `aws s3 cp` around the end of an outage exited 0 without an object, and 0 of 48 with `Connection: close`. `option httpclose` did not help.

**Test.** `test_request_gets_503_while_no_gateway_is_ready`. With awscli 2.36.47, the tester's script showed status 0 before, and status 1 with the error after.

**Cost.** None while a gateway is ready. A gateway that has died still gets connections until two checks have failed, which takes 2 s.
