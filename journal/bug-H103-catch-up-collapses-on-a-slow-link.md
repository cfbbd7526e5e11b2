# H103: a catch-up collapses behind a saturated link

**Open. Found by** a model-run tester of repairs, on 0.4.0.

| How it shows | Suspected cause |
|---|---|
| A rack of 20 nodes returns behind 100 Mbit/s. It stores at most 8 of 384 MiB in 91 s, while the link carries 1,070 MiB. At 500 Mbit/s it finishes normally | After two retransmission timeouts, `call_decoder` abandons a decoder whose reply still arrives, and the node fetches 8 times as much to decode locally. That silences further decoders |
| One node with 100 Mbit/s slows the refill of another from 190 MB/s to 13 to 19 MB/s | `select_decoder` picks at random, so the slow decoder's batches soon hold the whole window |

**Proposed, not tried.** Keep a decoder whose reply has begun, shrink the window when batches are slow, and rank decoders by their recent time per batch.

**Test.** `test_catch_up_stores_most_of_what_its_link_carries` is an expected failure, with one node behind 1 MiB/s and a queue of 5 ms.
With 16 groups instead of 64 and a queue of 20 ms, the same catch-up finished in 15 s. The slow decoder has no test.
