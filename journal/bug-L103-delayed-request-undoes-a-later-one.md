# L103: a request that a slow or paused gateway held undid a later one

**Found by** two model-run testers, on real processes.

| Trigger | Cause | Fix | `DelayedWriteTest` |
|---|---|---|---|
| 450 ms of delay on the gateway's link: 40 of 40 PUTs | The owner dated the request late by the delay of the query | The gateway takes its age at the reply; see [tickets](tickets.md) | `DoesNotUndoALaterWriteOverASlowLink` |
| A later removal of an absent null version: 10 of 10 | It succeeded without reaching the queue | It stages, waits for the earlier writes and reads again | `DoesNotUndoTheRemovalOfAnAbsentNullVersion` |

**Cost.** That removal now needs 10 owners and one durable round. Behind a link whose replies always take over 250 ms, overlapping writes of one key get 503.

## Open

No fix was attempted for these. The first two have expected failures in `test_abandoned_requests.py`.

| Trigger | Cause | Possible fix |
|---|---|---|
| A further request is pipelined behind a write in a paused gateway | The kernel dates only the socket's last byte | If input follows, date the request by the start of the pause |
| A DeleteBucket is paused, and a CreateBucket of the existing bucket follows | That succeeds without the leader, so nothing records its arrival | Report the arrival without waiting. An ordinary creation would not do, because it could follow a deletion |
| A body exceeds the socket of a paused gateway | Its last byte arrives after the pause | None known: a slow client sends the same bytes at the same times |
| Changes of a bucket on both sides of an election, within 2 s | The arrivals are in the leader's memory | Replicate them |
