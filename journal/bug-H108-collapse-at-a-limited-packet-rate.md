# H108: a cluster collapsed on a network of limited packet rate

**Found by** a model-run tester, on 0.4.0, after an empty cluster of 1,020 nodes on separate machines never became writable.

**Symptom.** 120 nodes shared 20,000 packets/s, and needed about 5,000 when healthy. An activation, a restart of all daemons, or one rack's partition of 30 s filled the queue for as long as it was observed, up to 120 s.
Healthy nodes were marked down, `status` timed out, and PUTs got 503, also on the majority side.

**Cause.** Latency was answered with more traffic. The tester found the first four loops, and counting calls by method in the simulator showed the next two. The last comes from a run on separate machines.

| Loop | Fix |
|---|---|
| Each node fetched the first placement about 10 times, because a source could not be silent at all | A second source must first answer a ping in a quarter of the first one's silence. Nodes are asked after 1 s of silence |
| After two failed digest exchanges, anti-entropy compared all due shards at once | Its calls wait in the [congestion window](congestion-window.md) |
| Reconnections had no bound, and a handshake that took over 500 ms was repeated | Those that no call needs wait in the window. The handshake's timeout grows with the duration of its connect |
| A returning node asked 11 owners for each of its shards at once, and again after each timeout | The window, and timeouts that grow with the delay |
| At a round trip of 300 ms, each heartbeat caused five probes of the monitors. At 1 s these timed out, so the node knew no leader and sent no heartbeat | The interval and the timeout of the probes grow with the delay |
| A gateway that saw one late reply sent 9 kB to every node, each second | What counts as late grows with the delay |
| Every node pinged a slow node each second, and then all of its own peers | Each check pings a sample of about 128 |

**Tests.** The three scenarios of `limited_packet_rate_test.cc` failed before. `CongestionWindowTest` checks the parts of the rule, and `PeerWatcherTest` the samples.
`test_traffic_shrinks_to_the_packet_rate_after_a_restart` was the expected failure, and uses real processes.

**Cost.** See [congestion-window.md](congestion-window.md). No message or format has changed.

**Tried by the tester.** Two concurrent comparisons, two concurrent searches for sources, and 2 s of silence before a second map source cured the activation and the partition, but not the restart.
Bounding or delaying only the connection attempts did not cure the activation.
