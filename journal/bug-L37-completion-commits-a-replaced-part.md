# L37: an interrupted completion discarded a later part

**Found by** an independent model-run test of request histories: 23 uploads in 10 kills of a gateway.

**Symptom.** A gateway died within a completion. UploadPart then replaced a part, and ListParts showed it. The completion with that part got 404, and the object had the old bytes.

**Cause.** UploadPart took an upload for open if its completion was proposed but not committed. The next ballot must commit such a proposal.

**Fix.** UploadPart settles the key first, as an abort does, if the acceptance names its upload or may do so. ListParts and the listing do not, because they must work with 8 owners and change nothing.

**Tests.** `CrashAtAnyStepDiscardsNoLaterPart` and `MinorityProposalDiscardsNoLaterPart`, in `InterruptedCompletionTest`. The random workload's parts take the same path.

**Cost.** Such an UploadPart waits for a ballot. Others send no further request.

## Still open: a completion that is running

A completion checks its parts only before its stage. A replacement between that and its proposal succeeds, and so does the completion with the old part. The same test saw this
in 288 of 1,041 races, and in 83 of 725 with release 0.2.0. `PausedCompletionDiscardsNoLaterPart` is expected to fail.
An independent model-run test of the fix also lost 54 of 76 parts whose bodies were in transfer when the completion began and its gateway died, against 0 of 122 with 0.2.0. By reading, the second option would cover these.

| Option | Outcome, by reading |
|---|---|
| The ballot lists the parts again | It misses a replacement after that listing |
| UploadPart settles the key after its commit | It misses a completion that has no ballot yet, and ListParts can show the part before that |
| Both, and ListParts settles too | It should suffice. It adds a listing to every completion and a round to every part, and ListParts could need 10 owners. Not built |
