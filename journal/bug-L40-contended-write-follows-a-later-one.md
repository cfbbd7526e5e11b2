# L40: a write that waits on a contended key can follow a later one

**Found by** reasoning about [the order of arrival](abandoned-writes.md), and reproduced in the simulator.

**Symptom.** 48 clients write one key conditionally, without a fault. A write replaces one that arrived over 250 ms after it. That undoes a write if the first
client has given up without a visible close or a numbered retry, and its condition still holds. Completions, tag and metadata changes take the same path.

**Cause.** Paxos lets later writes overtake one that backs off. Such a write is compared with later arrivals only after a step of 1 s that was no backoff.

**A fix that we undid.** Comparing every such write after 250 ms gave 503 to 73 of 7,316 requests on three contended keys, against 0 of 6,793 without it.

**Fix.** [A queue of the key's writes](queue-of-a-key.md) by arrival, so that none is overtaken while it runs. Every write is then compared after 250 ms.

**Test.** `DelayedWriteTest.ConditionalWriteOfAContendedKeyDoesNotUndoALaterWrite`.
