# L39: a commit in transit replaces a later conditional write

**Found by** reasoning about [the order of arrival](abandoned-writes.md), and reproduced in the simulator.

**Symptom.** A gateway is cut off from the nodes between the last check of a PUT and its commit. Another gateway acknowledges a conditional PUT of the key
1 s later. After the partition, the key has the first PUT. Tag and metadata changes are replaced in the same way.

**Cause.** The check runs at the gateway, and the owners accept a commit of any age. The tag of a conditional write directly follows its base, so it is below the
tag that the delayed write has already taken. A later unconditional write takes a higher tag, and is safe.

**Fix.** The later write waits for the staged one, and the owners refuse a commit that it has overtaken. [The queue of a key](queue-of-a-key.md) has the options, and the case that remains as a limit.

**Test.** `DelayedWriteTest.CommitInTransitDoesNotUndoALaterConditionalWrite`.
