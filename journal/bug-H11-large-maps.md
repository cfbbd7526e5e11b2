# H11: a large plan blocked each leader, and a large map never arrived

**Found by** an independent model-run test of scale, with 16,384 groups.

**Symptom.** `node drain --rack` caused 23 to 27 elections in 30 s, and no drain. Behind a slow link, a gateway received 715 MiB in 60 s and never had a map.

**Cause.** The plan took 3 s on the leader's event loop. A reply with a map was discarded after the poll's timeout of 2 s, and further requests for
the whole map followed without waiting.

**Fix.** `Runtime::run_computation` plans on a thread, from a copy of the map. Switches and rebuilds wait meanwhile, the latter for at most 10 s, and
a plan whose owners have changed is refused. A call for a map does not expire while a frame is arriving, and no other source is asked meanwhile.

**Rejected by reading.** A long timeout for the poll: a timed-out call is what makes the client replace a dead connection.

**Tests.** `LargeMapTest`: a map of 2 MiB needs over 10 s. Before, 44 MB were sent and no map arrived. `ComputationTest` shows that timers run during a
computation. The plan for 16,384 groups takes 90 s to set up, so only the first script covers it end to end.

**Cost.** A process without a map waits 300 ms for a silent monitor before it asks another. Each thread of a gateway still fetches its own map.
