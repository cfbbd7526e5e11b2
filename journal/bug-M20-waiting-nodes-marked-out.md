# M20: nodes that waited for admission were shown as down, and marked out

**Found by** a model-made review of the fix of L8.

**Symptom.** After a cold start with fewer than 8 owners, the status listed the running nodes under `NODE_DOWN`, and advised to restart them or to declare them lost.
In a simulation, all 7 were marked out after their timeouts, which ends their leases and makes their slots due for a rebuild.

**Cause.** A node sends heartbeats only after its registration. Neither the status nor the timers knew of its requests for admission.

**Fix.** The leader records these requests. The status shows `down, waiting for other nodes`, and `MONITORS_UNCONFIRMED` names the nodes and the number of owners that they need.
No timer acts until then, because that leader commits no map. A node that was down in the last map can have an expired timer at that moment, so a node that has
waited gets 30 s to register. `node declare-lost` refuses a waiting node.

**Test.** `ColdStartTest.WaitingNodesAreNamedAndNeverMarkedOut`, which failed before.

**Cost.** The timers of the nodes that were up in the last map start when the eighth owner does. No rebuild could have run earlier.
