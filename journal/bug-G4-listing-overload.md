# G4: an overload of listings marked healthy nodes down

## How it showed

An independent model-run stress test sent 400 listings per second with `max-keys=1` over 10,000 deleted keys, to a cluster on 4 CPUs. No client got
`SlowDown`, and 5 to 8 nodes were marked down.

## Cause

Only their memory limited listings, and such a one reserves 2 KiB. Each running scan took one step in every iteration of a node's event loop, so an
iteration grew with the backlog, to 0.7 s of CPU time, and delayed the heartbeats.

## Fix

A gateway thread runs 32 listings. The others wait as they do for a buffer, and then get `SlowDown`. A node runs 16 scans, each with one step per iteration,
and refuses a request that has waited for 5 s.

The latency-based `AdmissionController` was rejected by reading: a listing's latency follows the keys that it passes, and the controller reacts only after 4 s of completions.

## Tests

`test_listing_overload.py` and `RefusedWritesTest.NodeServesSomeListingsOfABurstAndRefusesTheExcess`.

## Cost

32 slow listings delay the further ones of their thread. A listing whose client has disconnected still runs if it is admitted within 5 s.
