# G4: reads collapsed on a saturated link

**Found by** an independent model-run stress test.

**Symptom.** With 450 clients behind 200 Mbit/s, the link was full and the goodput was 5% of it. 79% of the GETs failed after 10 s.

**Cause.** The replies queued for longer than their timeout, and the nodes sent them all the same. The gateway's admission never started, because only successes
count toward it, and its floor of 32 requests per thread was above what the link could serve in 10 s.

**Fix.** A read does not time out while a frame from its node is arriving, so no reply is wasted and the latency reaches the admission controller. If every
read of an interval takes over 3 s, its limit can fall to 1, and the excess gets `SlowDown`.

**Rejected by reading.** Dropping expired replies on the node: they are already in the kernel's buffers. Counting failures as late: one frozen group
would then limit the reads of all others.

**Tests.** `SlowLinkTest` and `AdmissionControllerTest.KeepsReadsBelowTheirTimeoutAtTwoRequestsPerSecond`; both fail without the fix. In one run, the first script got
16.5 of 25 MB/s, with 393 successes, 3,867 times `SlowDown` and 2 other 503s.

**The other 503s.** They were reads of the first burst, which is admitted before any latency is known. Logging showed 438 expiries in one run, all on connections that were
between two frames at that instant, most of them with over 100 calls queued. A read failed once five of its owners had had that luck. A call is now also extended if,
within its last timeout, its peer has answered another that had waited for half of the timeout. Any reply at all was rejected as the signal, because a stuck read would
then never expire on a busy connection. Three runs of the script, with both versions side by side, had 7, 8 and 33 such failures before and none after, at the
same goodput. `RpcCallTest.ReadOutlastsItsTimeoutOnlyWhileQueuedRepliesArrive` fails without the change.

**Cost.** A read on such a link can take longer than 10 s instead of failing.
