# H112: a sole founder on an empty disk founds a second group

**Found by** a model-made survey of the manual, and reproduced in the simulator.

**Symptom.** A group has grown from one monitor to three. The founder starts on an empty disk in a partition, and stays outside the quorum after it.

**Cause.** It is a quorum of its `founding_monitors`, and cannot tell this start from the first. The founding ids then keep the two groups apart, and nodes and gateways reject the new one, so no data is lost.

**Open.** The runbook's entry in `added_monitors` prevents it, and the founder's log names the remedy. No fix was attempted:

| Option | By reading |
|---|---|
| Found a group only on command | It is a new step of every deployment |
| The founder discards a log without a placement when a leader calls it | A monitor would erase its own log, and would found again if the leader is late after its restart |

The expected failure is `SoleFounderTest.RejoinsAfterAStartOnAnEmptyDiskInAPartition`.
