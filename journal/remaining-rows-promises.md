# Weakened promises and contradictions of the manual of 0.4.0

A model-made reading of the manual listed 9 weakenings since 0.2.0 and 15 contradictions. This is the outcome of each. "The page was wrong" means that we compared it with the code, and ran nothing.

| Finding | Outcome |
|---|---|
| No run of the cycle counted, and the README omitted that | The runs count. The README says that the goal of 50 ms is [missed](where-the-time-goes.md) |
| A failed write could replace a conditional one, and contention gave 503. A removed version could return | See L101, L107, M37 and G23 |
| The download of a replaced object could close early | See G18 and G102 |
| Deletions could get 507 | See H1 |
| A recovery needs 10 owners instead of 8, and restored monitors can go undetected | Kept: 8 owners with an old disk among them lose writes (U2). See L8 |
| "No request fails" was not stated for the upgrade | Stated in the runbook, with the bound of `drain_timeout`. `test_upgrade_under_load_with_one_downgrade` checks it |
| A safe request could be refused | See M38, and the rows on P3 |
| One cluster error fails a whole batch, and only listed clients get the early 200 | Kept: both are fixes of losses, since some clients ignore an error in the body of a 200 |
| A slow PUT shows an earlier date | See U4 |
| Five promises were no longer stated | Four are in the guarantees again, and their tests had never been removed: corrupt pieces, old directories, the bytes of a rebuild, and frozen nodes. The fifth, 1,000 nodes, is a [measurement](congestion-window.md) |
| 3 PB do not fit on 240 disks of 16 TB | True, and the sizing page says so |
| "Reads never depend on the monitors" | The page was wrong. It names the two exceptions now |
| A finished disk swap "begins again", or not for 30 days | The latter is true |
| A node that returns on a leased machine could be rebuilt urgently | See the rows on P3 |
| "The upgrade rewrites nothing", yet large objects are re-encoded | The first is about the records. Both stand in the changelog of 0.4.0, which is unchanged |
| The runbook showed feature version 2 | Corrected |
| A node's caches and queues exceed its stated memory | See the rows on memory |
| "Catch-up is never slowed" | The page was wrong: that holds only for the latency feedback |
| "Clients do not wait" for slow members | No contradiction: that sentence is about monitors |
| An abort on full owners skipped its ballot | Fixed with L117 |
| A policy change lasts "like a revocation", yet a recovery could lose 30 s | See M34 |
| No command removes a locked version, yet `accept-loss` can omit it | The page names that case now |
| With 9 nodes no write becomes visible, yet a failed write may take effect | No contradiction: the first write fails before its commit, and the second during it |
| `declare-lost` "gives up" a disk | The remedies were wrong, and say "rebuild" now. The page on rolls states both defaults of `--min-pieces` |

## Other rows

| Row | Outcome |
|---|---|
| A UTF-16 hosts file was refused without naming the encoding | Fixed for all text files: `ErrorNamesTheEncodingOfAUtf16File` |
| Quoted numbers in the inventory fail the validation | Unchanged. The error names the key, and says "an integer without quotes" |
| A renewal that omits a new private intermediate is loaded | [Undecidable](bug-O104-expired-cross-signature.md) |
| `NodeDoesNotPaceAHighRateOfWrites` failed with 512 keys | That test would be wrong. Up to the p98, the reads are as fast as without the distant node. 7 of 912 reads take over 2.2 ms without it and 31 of 2,108 with it, presumably for a write-back, and the slowest 5.1 and 7.0 ms. So the p99 compared a fast read with a slow one. `NodeDelaysNoReadOfOftenWrittenKeys` has 512 keys, and bounds the p97 and the maximum |
