# G111: writes of a key waited for each other without end

**Found by** a random simulation: after an upgrade to feature version 5, an ordered write polled 5,773 times on a quiet cluster.

**Cause.** Two cycles are possible, both only with the queue's order by arrival. The queue of that seed had the second; the first is from reading.

| Cycle | Fix |
|---|---|
| Two writes from after the upgrade wait by their tickets, and one from before it by arrival | A waiting write changes to the order of tickets with its next query |
| A delayed PUT waits for the commit of a later one, that for an ordered write, and that for the first | Below feature version 5, the first is refused after 5 s |

**Test.** `KeyHistoryTableTest.WriteFromBeforeTheUpgradeChangesToTheOrderOfTickets`, which would also have ended that seed's cycle. The limit of 5 s has no test.
