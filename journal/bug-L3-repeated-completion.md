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
| The same, with the tombstone and the object in one round | Chosen |

**Fix.** A completion is a conditional write of the object, on the condition that its upload is open. Whoever finishes it also closes the upload.
We expected that to suffice, but seed 449,033 of the model committed on one owner, let a read write the object back, and lost that owner's disk.
A read now closes the upload before its write-back, and 1,500,000 seeds pass.

**Tests.** `completion_test.cc` crashes the gateway at each step, with and without a checkpoint before the retry. The random simulation checks that
each upload yields one object.

**Cost.** Still four durable rounds, about ten more reads, and two register tombstones per key. Gateways of release 0.2 keep the bug until they are upgraded.
If a gateway dies between the two messages to its first owner, and nobody repeats the completion before the next checkpoint, the upload is closed without an object.

`InterruptedCompletionTest` shows that as an expected failure, with a TCP window of 16 bytes. The parts are then lost, although no completion was acknowledged.
By reading, release 0.2 could not do this, because it closed the upload only after it had saved the object.
