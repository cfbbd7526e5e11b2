# Gateways behind proxies and in containers

## The client's address

Behind the packaged HAProxy, the access log had only the proxy's address, and `aws:SourceIp` would have been useless.

One list of trusted proxies for both mechanisms was rejected: a proxy that forwards TCP passes on the `X-Forwarded-For` that the client wrote.
An optional PROXY header was rejected for the same reason. The listener reads exactly the header's bytes and then hands on the same stream, so
the probes for [abandoned writes](../docs/abandoned-writes.md) still see the socket. A wrapper would have had to forward each method of `Stream`.

The TLS details of version 2 are ignored, so a proxy that ends TLS and forwards TCP counts as unencrypted.

## A stop

A study reported one failed write at each stop behind HAProxy. We suspected the close of idle connections. Reading showed another way: a response whose header had
announced keep-alive was followed by a close, if the stop began during its body. The client's next request then failed.
`StopServesTheRequestThatAnEarlierHeaderHasInvited` fails without the fix. The study's own script was not run again.

A download was closed 25 s after SIGTERM. The default wait is now an hour, but only with a drain delay, which indicates a load balancer: a gateway that waits
accepts no connection. A client that has stopped reading for 60 s is closed, since it could otherwise hold a restart for 36 minutes. The price is
that a rolling restart of gateways with long downloads takes longer. Handing the listener to the new process would avoid that, and is the better design.

## Certificates

The gateway does not know the clients' trust stores, so it cannot verify a chain. It compares the new one with the previous one instead, and refuses only a loss: of a name
in `domain`, of an intermediate that the new certificate still needs, or of the machine's trust. A first renewal under a new private intermediate that omits it is not detected.

## Containers

With a `memory.max` of 1 GiB, a default gateway had reached 1,389 MiB, because `buffer_memory` was always 2 GiB. It is now a quarter of the limit.

Peak resident memory in MiB for 8 s of 150 paced downloads and 364 uploads that stall after 3.75 MiB, two alternating runs on 4 cores of a saturated machine. The limit
was a file in a private mount namespace, and not enforced. This load is lighter than that of the study, whose figure it does not reproduce.

| `buffer_memory` | Peak |
|---|---|
| 2 GiB, as before | 264, 248 |
| The default, 256 MiB | 79, 73 |

## A rebuild that seemed paused

The same study saw 96 of 256 slots wait after a rack had joined for a lost node. In one repetition, the rebuild advanced steadily by about 20 slots per second and needed 13 s,
so we found no pause. `rebalance start --wait` did print `The cluster is balanced.` meanwhile, and now names the rebuild.
