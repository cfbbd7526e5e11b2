# L108: a gateway's cache served a removed version, or overwritten tags

**Found by** two model-run testers, without a fault. It needed a multipart version, and a gateway that was busy enough to validate at the monitors: up to 40 of 352 races left stale reads.

**Cause.** That validation relies on an announced write staying staged until its commit. A link repeats the `upload_id` of its version, and `commit_links` inferred the origin of a completion from that field.
So the notice of a later write removed the link's stage as a second completion. A validation then marked the head as clean, and the link committed without another announcement.

**Fix.** Only a completion passes its upload as the origin. That also covers a restored version and a copy to the same key, which repeat the field.

**Test.** `StaleHeadTest.LinkOfAMultipartVersionStaysStagedBelowALaterWrite`. The testers' runs now have 0 stale reads of 197,780.

**Cost.** The stage of an interrupted link of a multipart version waits for its withdrawal, like that of any other link.
