# U10: TLS handshakes of a cold start, and 10,000 linked parts

Model-made reviews suspected a hang in each. Both were measured with the libraries of release 0.2.0, in throwaway programs on
a busy machine. Neither was changed at first; the last section fixes the handshakes.

| Simultaneous TLS clients of one server, all on one thread; one run each | Until each has a reply | Calls |
|---|---|---|
| 500 | 0.3 s | 500 |
| 2,000 | 1.4 s | 2,000 |
| 8,000 | 21 s | 120,568 |

A start of 240 nodes needs about 480 handshakes per node, and at that size none was repeated. At 8,000, which exceeds the
server's limit of 2,048 pending handshakes, the repetitions are real, but the work still ended.

Linking 10,000 blobs in a store on RocksDB took 27 to 30 ms of the event loop's CPU time in three runs, with a warm index.
That is a pause, but far below every timeout.

The rest was measured with this release, in the same way, also in three runs. Linking took 25 to 28 ms, and freeing the 10,000 blobs 12 to 20 ms.
The upload's tombstone, which drops the records of the parts, took 76 to 82 ms in a store of format version 1.

## Cold starts of real clusters

All monitors and nodes were killed and started, with 4,096 empty groups on tmpfs. They shared 4 cores with each other and with other work, at a load of about 2 per core.

| Nodes | Nodes per core | Transport | Runs | Until 12 pieces everywhere | Accepted connections per established one |
|---|---|---|---|---|---|
| 48 | 12 | TLS | 3 | 4.8 to 7.7 s | 1.2 to 1.6 |
| 120 | 30 | TLS | 3 | 21 to 36 s | 2.1 to 2.5 |
| 240 | 60 | TLS | 1 | not within 65 s | 5.3 |
| 240 | 60 | plain | 1 | not within 79 s | 1.3 |

So the repetitions are real, and grow with the nodes per core. At 120 nodes, running ones were also marked down for a while. The start still ended at 12 times the density of
the test on separate machines, which had 2.5 nodes per core; the sizing allows 4.
At 24 times, it was too slow without TLS as well, so that run does not show a hang that the handshakes cause, nor rule one out.

A limit on concurrent handshakes was rejected by reading: frozen peers would hold its permits for 5 s each, and delay the connections to healthy ones.

## The hang, and its fix

We were wrong to leave it. In a model-made test, N processes with only the RPC layer shared one core, and each called all others over TLS until it had their replies (one run each, beside other work).

| N | Required connections | Before | With pacing | With pacing and a stepped timeout |
|---|---|---|---|---|
| 60 | 3,540 | 4 s, 7,049 connections | | 2 s, 3,540 |
| 120 | 14,280 | 63 s, 103,941 | 15 s, 25,495 | 9 s, 14,280 |
| 180 | 32,220 | no reply at all in 100 s, 207,097 | 38 s, 64,351 | 21 s, 32,225 |
| 240 | 57,360 | | | 43 s, 57,574 |

A real cluster of 72 nodes on one core accepted 13,452 and 14,010 connections in two cold starts before, and reported `NODE_FLAPPING` after both. It now accepted 6,526 and 6,745.

**Cause.** A process began all its handshakes at once, so they advanced together and reached their timeout together. The first timeout of 500 ms doubled the work.

**Fix.** A client starts two connections per iteration of its event loop. That holds no permit, so a frozen peer delays nobody. The 500 ms elapse in 25 steps, each of which takes at least one iteration, so
they stretch when the process itself is slow, up to the usual 5 s.

**Tests.** `RpcCallTest.ClientWithoutCpuTimeCompletesEachHandshakeOnItsFirstConnection` and `StallOfBothEndsDoesNotRepeatTheFirstHandshake`.

**Cost.** The last of 240 simultaneous connections begins 120 iterations later. A fast client of a slow server still repeats its first handshake once.
