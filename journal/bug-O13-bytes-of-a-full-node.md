# O13: the status of a full node does not match its disk

**Found by** seed 92003398 of the cluster simulation. **An error of the checker.**

**Symptom.** `status: node=r03n1 has used_bytes=392336 reclaimable_bytes=116909 capacity_bytes=1440478, unlike its disk`, 17 s after
the node's file system had filled up and it had released its `reserve` file.

**Cause.** The checker sampled the stores, and only then requested the status. A write probe lowered the capacity by 11 bytes in
between, so a heartbeat had a true value that no sample had. Seed 92021556 is the same.

**Fix.** The samples continue until the status arrives. The old check also skipped every store whose bytes had changed during the
samples. Keeping that exemption would have passed both seeds too, but it is not needed: the status must now have one of the sampled
values, for every serving node.

**Test.** `StatusBytesCheckTest`. On the schedule of 4c48f4f, both seeds pass with the new check, and so do 256 new ones.

**Model-made review, by reading.** Stricter. A store whose bytes are constant has one sample, which is the old equality, and the other stores were not
checked before. The only new outcome that passes is a value that the store had while the status was in transit.
