# M13 and T2: nodes at half speed missed writes, and leases were refused

## Found by

A model-made review of the flow control, and an independent model-run stress test.

## Symptom

Under a saturating ingest, two nodes at half speed built up repairs, and a safe lease ended in `BARRIER_TIMEOUT`. The test
had been changed to let its request wait, and a missing piece counted as available for 30 s.

## Cause

The gateway left such an owner out of writes in two cases.

- The first sample of its speed took up to 10 s, and its window overflowed before the pacing began.
- A batch of its log took over 500 ms, after which a silent peer counts as unreachable. Only a query sent the ping that
  prevents this, and writers that wait for credit make no query.

## Fix

The first sample ends early if the owner has kept pace and is about to overflow, and a pacing owner never overflows. The
connection sends the ping by itself. A slot is unavailable again once its repair has lacked a piece for 5 s.

## Tests

`NodesAtHalfSpeedKeepUpAndALeaseIsGranted` has its single request without a wait again. `HalfSpeedIngestTest` requires no
backlog and no repair from 40 to 130 s, and then a lease. Without the fix, 130 s of that load needed repairs of 16.3 MB with
4 MiB objects, and of 1.5 MB with 8 KiB objects. With it and the same seed, it needed none.
`RpcCallTest.PeerWithASlowCallIsResponsiveAfterAPauseOfTheQueries` and two cases of `ShardStateTest` cover the parts.

We first expected no repair at all, which holds only for some seeds. In a trace of 20 seeds with 4 MiB objects, 3 had a backlog
for 2 or 3 s, about 27 s after the start of the load, and repaired at most 1.4 MB. None had one later, and each got its lease.

## Cost and rejected options

Writers slow down to such a node sooner. A peer with slow calls gets a ping after 200 ms of silence.

## Still open

With real processes, two of which share one CPU, the lease still ends in `BARRIER_TIMEOUT` (3 of 3 runs), although all pieces are stored
within about 1 s of the load's end. The cause is not known. `test_saturating_ingest.py` is the expected failure. The simulator has no model of CPU
time: pausing two nodes alternately for 50 to 700 ms, in 18 combinations with slower disks and more writers, never gave that refusal.
