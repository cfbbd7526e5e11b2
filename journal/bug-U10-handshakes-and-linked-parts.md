# U10: TLS handshakes of a cold start, and 10,000 linked parts

Model-made reviews suspected a hang in each. Both were measured with the libraries of release 0.2.0, in throwaway programs on
a busy machine. Neither was changed.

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
