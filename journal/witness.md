# Validating cached reads at the monitors

## Problem

Every cache hit asked 3 or 6 owners for the key's tag. At 30,000 reads/s that was 100,000 to 180,000 requests/s,
and a read waited for the slowest of several busy nodes.

The validation by 3 replies was also **wrong**. It relied on a quorum of the monitors to prove that the gateway's
map was the latest. But `monitor recover` can replace monitors that still run behind a partition. With them, a
gateway and 4 unsealed owners, the gateway served a version that had been overwritten on the other side.
`CachedRecoveryTest` reproduced that in 2 of its 4 seeds, before any change.

**Why the tests missed it.** The random simulation never recovers the monitors. The directed recovery scenarios
kept an old majority running, but their gateways had no cache, and they did not replace the unsealed owners, which
a write needs. The audit's clusters are below the 64 nodes at which the 3 replies were used. `CachedRecoveryTest`
now combines all three. The 3 replies are gone at every feature version: version 1 validates by 6, which
needs no monitor.

## Design

[protocol.md](../docs/protocol.md#validation-at-the-monitors) has the rules.

| Question | Options | Choice |
|---|---|---|
| When a write is announced | With the commit: a lost announcement lets a cache serve a version below one that a read has returned. With the stage: a fill can end between the announcement and the stage, so the monitors would need a durable set of dirty keys | After 7 stage replies. The staged record is then the dirty set |
| How the map is confirmed | Refuse while the log has any unapplied entry, as the 3 replies did. A catch-up commits many maps per second, so reads would turn to the owners just when these are busiest | The monitor applies the unapplied commands to a copy, and compares only the `witness_epoch` and the owners of the seal check's group |
| Whether the owners of the seal check must be confirmed | Not confirming them was the first idea, with 6 replies instead of 5. It is wrong: a recovery may count new owners that have not synced, and leave 6 former ones unsealed | They are confirmed |
| Reusing a seal check for some seconds | Halves the requests of a round, and makes safety depend on a clock | One per round |
| Who polls | A thread of its own needs two more wake-ups per round, and the simulator could not run it. One feed per thread multiplies the requests | The thread whose read first needs a round. The feeds are shared under a mutex, and in the simulator two gateways share them |
| Polling only 3 monitors | Saves 2 of 10 requests. But the feed of a restarted monitor counts for no older version, so a rack's return would make the whole cache dirty | All voters |
| When it is used | A cluster size, as before. A request rate, which would make one fast sequential client wait for rounds | While 4 validations run at once |
