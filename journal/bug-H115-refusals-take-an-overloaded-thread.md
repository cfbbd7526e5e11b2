# H115: an overloaded gateway thread spent its time on refusals

**Partly fixed. Found by** a model-run check: at three times the rate that it can serve, a cluster should keep 80% of that rate, refuse the rest, mark no member down, and have 12 pieces within 30 s.

`./dev bench overload --factor 3` with 8,000 connections, or 1,000 for large PUTs. One gateway thread and 12 nodes had 3 to 5 pinned cores. The nodes were on tmpfs, except for large PUTs.
Other jobs loaded the machine heavily, and the peak itself varied by up to 80%. Each figure is one run: the rate in the second half of the overload, over the peak.

| Load, and what limits it | Before | After |
|---|---|---|
| PUTs of 4 KiB; the nodes' one core | Not measured validly | 104%, refusals in 5 ms |
| PUTs of 4 KiB; the gateway's thread | 74, 76% | 83, 84% |
| The documents' mix on 10,000 objects; that thread | 42% | 80% |
| PUTs of 16 MiB; that thread | 31, 34, 36% | 72% |
| Cached GETs; that thread | 14, 15, 23% | 47, 57, 63, 66, 82%, and 30% with its relay thread on the same core |

No run marked a node down, and each had 12 pieces at the first check after the load.

| Cause | Fix | Test |
|---|---|---|
| A refusal costs as much as a cached GET, and its client sends the next request at once | An iteration of the event loop sends 64 refusals, and those that have waited for 2 s. Alone, that gave cached GETs 35 to 57% | `RefusalsLeaveTheEventLoopToAdmittedRequestsForABoundedTime` |
| An iteration outlasted the 25 ms that a cached read waits for the monitors, so each read asked the owners too | The timeout also needs 4 wake-ups | `OverloadedReaderDoesNotFallBackToTheOwners` |
| The unread body of each refused upload got as many reads as an admitted one | Discarding it is background work, of about 1 MiB per iteration | `BodiesOfRefusedUploadsAreDiscardedAsBackgroundWork` |

**Cost.** A saturated thread refuses only about half as many requests per second as it has connections, so the rest waits in the clients: their median was 4 to 14 s, where small PUTs had been refused within 60 ms.
A client that sends its whole body before it reads waits longer for its error. A model-run reviewer saw 96 of 96 get a reset instead, so the wait for a turn now extends the 5 s of the discard, by up to 60 s.

**Open.** On a saturated thread, refusing twice the peak of cached GETs would take all of its time, so no rule can both refuse the rest and keep 80%. It also serves about 1,000 concurrent reads at two thirds of the
rate of 256. A lower limit was not tried, because it could outlast the overload on a cluster with a high latency. No test is marked as expected to fail, since the figure is a ratio of speeds.

**Wrong guesses.** With 16 refusals per iteration, PUTs gained nothing, which we took for a fault of the rule; the gateway's share of its core had varied. Then nodes on one core seemed to fall to 30%.
The harness runs the load generator on the nodes' cores, which so served the refusals' client. That also holds for many runs of the other rows, whose nodes had time to spare.
