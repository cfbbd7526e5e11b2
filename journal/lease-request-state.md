# The lease queue as a driver of a pure function

`LeaseQueue::acquire_leases` kept four local states beside `LeaseRequestState`, and mixed its decisions with suspensions. Only scenarios with five monitors could test them,
and each new kind of evidence added a branch to the loop.

`advance_lease_request(state, evidence)` now makes every decision, and the queue gathers the evidence and performs the action. Its tests are tables.

- Some evidence is relative to the ready time, which the decision sets. Passing callbacks would have hidden that dependency. Instead, a request that gets its turn is evaluated again at once, which costs one more pass over the placement.
- A ready request is still evaluated every 50 ms. Waking it for each piece of evidence was rejected by calculation: 1,000 nodes send 2,000 heartbeats per second, against 20 passes now.
- The wait for the barrier stays an action with its own loop, because it needs no evaluation.
