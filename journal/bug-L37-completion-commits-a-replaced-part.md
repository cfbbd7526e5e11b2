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

**Cost.** Each part waits for two more quorum reads, of the promise and the object's record, and for more if its key has a ballot. The independent test measured about 1 ms more per part, and lost 0 of 256.
By reading, a part can get `NoSuchUpload` although the object has it, if a completion names its ETag before its reply.

## A completion that is running

A completion checked its parts only before its stage. A replacement between that and its proposal succeeds, and so does the completion with the old part. The same test saw this
in 288 of 1,041 races, in 58 of 310 after both fixes, and in 83 of 725 with release 0.2.0.

| Option | Outcome, by reading |
|---|---|
| The ballot lists the parts again | It misses a replacement after that listing |
| UploadPart settles the key after its commit (built) | It misses a completion that has no ballot yet, and ListParts can show the part before that |
| Both, and ListParts settles too | Chosen. Each side writes and then reads the other's key, so one sees the other |

**Fix.** `CompletionCommand` lists its parts after each promise, and starts again if a tag differs. Three further gaps had to be closed:

- `detect_closed_upload` did not wait for a ballot if the key had no record. That is right only for ListMultipartUploads.
- It cached acceptances that it had not seen chosen (by reading).
- ListParts could show a part that a chosen, uncommitted completion discards. Finishing that always would make ListParts need 10 owners, so it
  does that only if the present parts differ from the linked ones. With 8 or 9 owners it then gets 503.

**Cost.** One more listing per completion. In sequence with the ballot's reads, a completion of 10,000 parts took 445 ms at a simulated latency of 10 ms,
above the test's bound of 400 ms. Overlapping them gave 425 ms. Reading the object beside the first listing, and the upload only within the ballot, saves two more round trips.

**Limit.** A part that gets `NoSuchUpload` after its commit may have been visible to a concurrent ListParts or completion, like any failed write.

## A completion and an abort

Both could succeed: the abort settled the key and then wrote its tombstone, while a ballot had already read the open record.

| Option | Outcome, by reading |
|---|---|
| Settle again after the tombstone | The abort cannot tell whether the completion was chosen once the acceptance has moved on, and readers see a closed upload without its object |
| Write a marked revision of the open record, then settle | It needs no ballot. But a delayed mark and a collected tombstone could reopen an upload |
| Append the tombstone to the log as a write | Every rule compares the last write with the object's key, also in release 0.3.0 |
| Name the upload in a new field of the value | Chosen. Release 0.3.0 drops the field, which only restores the old race during an upgrade |

**Cost.** An abort has three durable rounds instead of two, and leaves two registers until a checkpoint. On a contended key it competes like a completion.
`ContendedUploadTest`, whose fake writers never yield, therefore checks the settlement now, and `AbortIsNotStarvedByConditionalWritesOfItsKey` the abort.
Owners that were too full for the ballot got only the tombstone, which left the race, until [L117](bug-L117-deleted-rule-still-expires.md#full-owners).

**Tests.** In `InterruptedCompletionTest`: `PausedCompletionDiscardsNoLaterPart`, `PausedCompletionDiscardsNoListedPart` and `EitherAPaused*`. The random workload
requires that a completion has the last acknowledged or listed version of each part, and follows no successful abort. Without the second listing, it reports 13 violations in 40 seeds. `test_multipart_races.py` races real gateways.
In 150 races each, both requests succeeded on release 0.3.0 in 76 with UploadPart, 75 with UploadPartCopy and 20 with an abort, and in none with the fix (measured, one run).
