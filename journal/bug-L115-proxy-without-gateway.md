# L115: awscli exited 0 behind a proxy without a ready gateway

**Found by** a model-run tester of clients and connectors. With 5 nodes paused, each `aws s3 cp` over HTTP exited 0 without a message or an object.

**Cause.** HAProxy in TCP mode accepts and closes a connection for which it has no server. Current awscli [takes that for a success](bug-L25-awscli-ignores-a-reset.md).

**Fix.** Without a ready gateway, the example answers plain HTTP itself, with S3's 503. It still closes a TLS connection, which fails the handshake. Sending such connections
to an unchecked backup gateway was rejected by reasoning: it closes them again once the gateways are down.

**Test.** `test_request_gets_503_while_no_gateway_is_ready`. With awscli 2.36.47, the tester's script showed status 0 before, and status 1 with the error after.

**Cost.** None while a gateway is ready. A gateway that has died still gets connections until two checks have failed, which takes 2 s.
