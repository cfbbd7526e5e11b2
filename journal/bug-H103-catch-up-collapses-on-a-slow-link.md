# H103: a catch-up collapses behind a saturated link

**Fixed. Found by** a model-run tester of repairs, on 0.4.0.

| How it showed | Cause | Now |
|---|---|---|
| A rack of 20 nodes returned behind 100 Mbit/s. It stored at most 8 of 384 MiB in 91 s, while the link carried 1,070 MiB | A timeout was answered with more work. After 500 ms of silence a node abandoned a decoder whose reply still arrived, and fetched 8 to 11 times as much to decode locally. That silenced further decoders | 384 MiB in 34 s, with 390 MiB on the link, which needs 32 s |
| In the simulator, a catch-up of small pieces behind 1 MiB/s read from 11 sources instead of 8 | The hedge delay was 200 ms, whatever the link | 65 s, where the link needs 64 s |
| One node with 100 Mbit/s slowed the refill of another to 13 to 19 MB/s | Decoders and sources were chosen without regard to their speed, so the slow node's batches soon held the whole window | 55 and 64 MB/s, start included. A decoder that meets the slow source still waits 2 s before its first hedge |

**Fix.** All repairs share [one rule](repair-window.md) for their work in flight.

**Tests.** The three cases of `SlowRepairLinkTest` fail without it: with 0 of 32 MiB after 40 s, 7.1 of 8 MiB after 80 s, and a refill of 13 s instead of 6.
`test_catch_up_stores_most_of_what_its_link_carries` has real TCP and a tail-drop queue. `RepairWindowTest` has the arithmetic.
`FrozenDecodersAndSourcesCostLessThanATimeout` required the local decoding, and now forbids it, within the same time.

**Cost.** A repair starts with half of its former window, and needs one round trip to regain it. A frozen decoder's call keeps its 8 MiB of the window for 20 s.

**Not changed.** A source bounds its unsent replies only per connection. Each requester now stops asking a slow source, so few accumulate.
