# M29: writes during a held switch are moved without the throttle

**Found by** an independent model-run test of the operator's tools, in 2 of 2 runs.

**Symptom.** Two leased racks held the switches of finished copies while clients wrote 400 MB. After the release, 38 MB moved within 5 s at a throttle of
256 KiB/s.

**Cause.** A finished copy stays ready for its switch however old it is, and the remainder after a switch waits for no budget.

**A fix that we undid.** A copy expired after 5 s, or after the duration of its pass if that was longer, and was refreshed within the throttle once
the map allowed the switch. The same script then measured 1.4 MB. But a second independent model-run test wrote 3.3 MB/s to slots that moved at 512 KiB/s.
After a hold of 15 s, the drain had 17 of 24 moves left at 170 s; without the fix it ended at 20 s. Each refresh took longer than the writes that it copied,
so its remainder grew, and by reading, the debt of that remainder stopped the other copies. A drain that falls behind is worse than the burst.

**A second attempt: at most one refresh per move.** This is commit 1e1b87e, except that a refreshed copy never expires. One run of each script:

| Case | Without a refresh | With one refresh |
|---|---|---|
| The writes end before the release; bytes moved in 5 s, of 4.7 MB allowed | 38 MB, in the finder's run | 1.4 MB |
| The writes continue; 24 moves at 512 KiB/s | Finished at 20 s, after 49 MiB | 12 moves left at 295 s, after 242 MiB. Of those, 78 MiB moved within 5 s |

So the number of refreshes was not the cause of the stall. While writes exceed the throttle, the first refresh already enlarges the remainder and its burst. We did not keep this change.

**The fix.** `CopyRefresher` keeps the expiry, and ends the refreshes of a node as soon as they cannot converge. It needs no byte count of the source: it sums the
incomplete writes before and after each pull. Write ids ascend with time, so one read-back from the first incomplete write covers all that a refresh has copied.

| Decision | Reason |
|---|---|
| All expired copies of a node refresh at once, and share one count of arrived and moved bytes | By reading: with 4 at a time, each converges while the waiting ones fall behind, which is the stall of the first attempt |
| They end when the arrivals exceed half of the moved bytes plus an eighth of the backlog | The refreshes then last at most about twice the time of the backlog. One large upload does not end them |
| That outcome holds for all running refreshes, and a wait for the throttle has a deadline | The first version lacked both, and failed `WritesAboveTheThrottleDoNotStallTheDrain`: the first remainders put the throttle in debt, and counted as progress |
| A round ends at a deadline, not by cancellation | A cancelled write can reach the disk after the read-back |

**What remains.** Writes above half of the throttle still cause the burst, a few seconds later than before. No schedule finishes a move within a throttle that the writes exceed.
A copy that is reported for 5 s while only the leader holds its switch can miss the writes of those 5 s.

**Tests.** `HeldSwitchTest` was the expected failure. `HeldDrainTest` covers 32 held copies with writes of a fifth of the throttle and of 6 times the throttle, and the read-back.
