# L103: a request that a slow or paused gateway held undid a later one

**Found by** two model-run testers, on real processes.

| Trigger | Cause | Fix | `DelayedWriteTest` |
|---|---|---|---|
| 450 ms of delay on the gateway's link: 40 of 40 PUTs | The owner dated the request late by the delay of the query | The gateway takes its age at the reply; see [tickets](tickets.md) | `DoesNotUndoALaterWriteOverASlowLink` |
| A later removal of an absent null version: 10 of 10 | It succeeded without reaching the queue | It stages, waits for the earlier writes and reads again | `DoesNotUndoTheRemovalOfAnAbsentNullVersion` |

**Cost.** That removal now needs 10 owners and one durable round. Behind a link whose replies always take over 250 ms, overlapping writes of one key get 503.
