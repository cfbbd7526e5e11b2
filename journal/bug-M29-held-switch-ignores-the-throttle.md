# M29: writes during a held switch are moved without the throttle (open)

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

**Not tried.** Ending a refresh as soon as its backlog grows. That needs the source's byte count, and a read-back of the pieces of the interrupted page.
Copying during the hold, without withdrawing the finished copy, would delay no switch. It needs the same read-back, and helps only while the writes stay below the throttle.

**Test.** `HeldSwitchTest.WritesDuringTheHoldAreMovedWithinTheThrottle` is the expected failure.
