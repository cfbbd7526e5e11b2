# H108: a cluster collapses on a network of limited packet rate

**Open. Found by** a model-run tester, on 0.4.0, after an empty cluster of 1,020 nodes on separate machines never became writable.

**Symptom.** 120 nodes share 20,000 packets/s, and need about 5,000 when healthy. An activation, a restart of all daemons, or one rack's partition of 30 s fills the queue for as long as it was observed, up to 120 s.
Healthy nodes are marked down, `status` times out, and PUTs get 503, also on the majority side. Without the limit, the cluster is healthy within 20 s.

**Suspected cause.** Four loops answer latency with more traffic:

1. Each node fetches the first placement about 10 times, because `is_map_arriving` allows no silence.
2. After two failed digest exchanges, anti-entropy compares every due shard directly, without a bound or backoff.
3. Connection attempts have no bound or backoff.
4. A node that is marked up again catches up all of its shards at once, and repeats each pass within 1 s.

**Tried by the tester.** Two concurrent comparisons, two concurrent searches for sources, and 2 s of silence before a second map source cured the activation and the partition, but not the restart.
Bounding or delaying only the connection attempts did not cure the activation. The restart probably needs windows that shrink after timeouts.

**Test.** `test_traffic_shrinks_to_the_packet_rate_after_a_restart` is an expected failure, with 24 nodes and four times their idle packet rate. It checks the drops 20 s after a restart.
In one longer run they still rose after 60 s. At that ratio, 12 nodes recovered within 35 s, and so did 24 nodes after a rack's partition of 10 s.
