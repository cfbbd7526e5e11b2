# G108: pipelined writes of one key refuse each other

**Found by** a model-run review of the fix of [L103](bug-L103-delayed-request-undoes-a-later-one.md), which causes it. Open.

**Symptom.** With syncs of 250 ms and no other writer, 22 of 24 connections that pipelined 8 PUTs of one key got a 503. Before that fix, none did. No wrong data was seen.

**Cause.** The gateway does not read a socket while it serves an earlier request. A followed request is then judged from the start of that backlog, while the owners have recorded its predecessor
by the socket's last byte. So the predecessor looks like a later write.

| Rejected by reasoning | Why |
|---|---|
| Record a followed request by the start of its interval | A write in a second paused gateway could undo it |
| Judge a request from no earlier than the recorded arrival of its successful predecessor | It could undo another client's write from up to 250 ms after that time, which may be seconds after its own arrival. That trades a 503 for a lost write |
| Undo the fix of L103 | That lost 5 of 5 later PUTs |

**Possible fix, not attempted.** The query names the predecessor's write id, and the owners leave that write out. They would then need the latest arrival of all other writes, and a new field in the query.

**Test.** The expected failure `test_pipelined_writes_of_one_key_do_not_refuse_each_other`.
