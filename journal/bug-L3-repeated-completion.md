# L3: an upload took effect twice

**Found by** independent model-run tests of the object layer and of the clients.

**Symptom.** Two concurrent completions with different parts both got 200, in 30 of 30 attempts. After a gateway crash, a retry replaced a newer
PUT, and let an append-only key change an existing object. A repeated conditional completion got 412 although it had taken effect.

**Cause.** A completion read that the upload was open, wrote the object and closed the upload, as three separate steps.

| Option | Outcome |
|---|---|
| Choose the completion by a conditional write of the upload's key | By reading: a conditional completion would need two Paxos instances, and a new version of that key orphans the parts |
| The object's Paxos, then commit, then close | Violation at seed 6 of the model. A checkpoint collects the acceptance, and an upload lasts 7 days |
| The same, but close first | By reading: an outage between both rounds destroys the upload unless the client retries before the next checkpoint |
| The same, with the tombstone and the object in one round | The first fix. A gateway that died between the two messages closed the upload without an object, which lost the parts |
| Both records in one message | By reading: a power loss can still tear them apart in the log |
| The tombstone contains the object | By reading: the object could appear hours later, from pieces that nobody has checked |
| Commit, then close, and the checkpoint closes what a gateway has left open | Chosen |

**Fix.** A completion is a conditional write of the object, on the condition that its upload is open. The tombstone follows the saved object.
Between the two, the acceptance is the evidence of the completion, and both things that can remove it close the upload first: the key's next ballot,
and each owner before it stores a checkpoint's mark. The first fix passed 1,500,000 seeds of a model; the final rule is checked in the simulator only.

**Tests.** `completion_test.cc` crashes the gateway at each step, with and without a checkpoint before the retry, and at the first tombstone with a
TCP window of 16 bytes. The random simulation checks that each upload yields one object.

**Cost.** One more durable round, about ten more reads, and two register tombstones per key. A checkpoint reads each garbage record once more.
After a gateway's crash, an upload can be listed as open beside its object, as in release 0.2. Gateways of that release keep the bug until they are upgraded.
