# G105: a clock step delayed every write, and a large expiry the rules of other buckets

**Found by** a model-run tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a gateway's clock was corrected by 5 s, every write on its open connections took 320 ms instead of 3 ms | The lowest header age of a connection never rose | The connection forgets it when the wall clock has stepped by 0.5 s | `AbandonmentTest.CorrectionOfTheGatewaysClockDelaysAtMostOneWrite` |
| A new rule had not run after 80 s, while the node expired 6,000 objects of another bucket | The passes ran in sequence | They run concurrently, and take the node's pages and deletions in turn | `ExpiryScheduleTest.LargeExpiryDelaysNoRuleOfAnotherBucket` |

The tester proposed to raise the age whenever the probes find the client waiting. Behind a proxy that shares connections, one slow client would then hide the delayed requests of others.
The node's limits of 50 deletions and 51,200 keys per second are unchanged.
