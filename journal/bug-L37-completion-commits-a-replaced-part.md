# L37: an interrupted completion discarded a later part

**Found by** an independent model-run test of request histories: 23 uploads in 10 kills of a gateway.

**Symptom.** A gateway died within a completion. UploadPart then replaced a part, and ListParts showed it. The completion with that part got 404, and the object had the old bytes.

**Cause.** UploadPart took an upload for open if its completion was proposed but not committed. The next ballot must commit such a proposal.

**Fix.** UploadPart settles the key first, as an abort does, if the acceptance names its upload or may do so. ListParts and the listing do not, because they must work with 8 owners and change nothing.

**Tests.** `CrashAtAnyStepDiscardsNoLaterPart` and `MinorityProposalDiscardsNoLaterPart`, in `InterruptedCompletionTest`. The random workload's parts take the same path.

**Cost.** Such an UploadPart waits for a ballot. Others send no further request.

## A part in transfer

**Found by** an independent model-run test of that fix: it lost 54 of 76 parts whose bodies were in transfer when the completion began and its gateway died, and 62 of 87 with two nodes in maintenance. Release 0.2.0 lost 0 of 122.

**Cause.** The key was settled only before the body.

**Fix.** UploadPart and UploadPartCopy repeat the check after the part's commit. The same runs then lost 0 of 28 and 0 of 41 acknowledged parts; the other 363 got 404.

**Test.** `MultipartTest.PartFailsIfUploadIsCompletedDuringItsTransfer`. The simulated workloads do not repeat the check.

**Cost.** Each part waits for two more quorum reads, of the promise and the object's record, and for more if its key has a ballot. The latency was not measured.
By reading, a part can get `NoSuchUpload` although the object has it, if a completion names its ETag before its reply.

## Still open: a completion that is running

A completion checks its parts only before its stage. A replacement between that and its proposal succeeds, and so does the completion with the old part. The same test saw this
in 288 of 1,041 races, in 58 of 310 after both fixes, and in 83 of 725 with release 0.2.0. `PausedCompletionDiscardsNoLaterPart` is expected to fail.

| Option | Outcome, by reading |
|---|---|
| The ballot lists the parts again | It misses a replacement after that listing |
| UploadPart settles the key after its commit (built) | It misses a completion that has no ballot yet, and ListParts can show the part before that |
| Both, and ListParts settles too | It should suffice. It adds a listing to every completion, and ListParts could need 10 owners. Not built |
