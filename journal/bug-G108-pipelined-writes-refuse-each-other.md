# G108: pipelined writes of one key refuse each other

**Found by** a model-run review of the fix of [L103](bug-L103-delayed-request-undoes-a-later-one.md), which caused it.

**Symptom.** With syncs of 250 ms and no other writer, 22 of 24 connections that pipelined 8 PUTs of one key got a 503. Before that fix, none did. No wrong data was seen.

**Cause.** The gateway does not read a socket while it serves an earlier request. A followed request is then judged from the start of that backlog, while the owners have recorded its predecessor
by the socket's last byte. So the predecessor looks like a later write.

| Rejected by reasoning | Why |
|---|---|
| Record a followed request by the start of its interval | A write in a second paused gateway could undo it |
| Judge a request from no earlier than the recorded arrival of its successful predecessor | It could undo another client's write from up to 250 ms after that time, which may be seconds after its own arrival. That trades a 503 for a lost write |
| Undo the fix of L103 | That lost 5 of 5 later PUTs |
| The query names its predecessor's write id | The predecessor's own predecessor looks later too |

**Fix.** Each stage and query names the request's connection by a random id. An owner keeps the connection of a key's latest arrival and a bound for all others, and leaves the writer's own connection out.
The gateway serves those requests in their order anyway. ffmpeg so needs no exemption from the fix of L103.

**Cost, counted.** Up to 10 bytes per stage, and 1 MiB per node.

**Tests.** `DelayedWriteTest.PipelinedWriteIsRefusedOnlyAfterAWriteOfAnotherConnection`, and the former expected failure `test_pipelined_writes_of_one_key_do_not_refuse_each_other`.
