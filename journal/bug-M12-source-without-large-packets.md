# M12: one node behind an MTU mismatch made healthy owners unavailable

**Found by** an independent model-run test of request histories.

**Symptom.** Groups fell to 9 available pieces and safe leases were refused, although only one node had a fault.

**Cause.** The node's small offers and summaries arrived, and its listings timed out. That gave the healthy owner a backlog, and the quorum
pull that should end it chose the same source again, and failed as a whole.

**Fix.** A pull replaces a source that fails after its summary. Offers of a node that is down are ignored.

The first attempt only avoided sources that the map has down. One group still fell to 10 pieces: the faulty node's heartbeats are small too,
so it had stayed up for about 25 s.

**Test.** `FaultyNodeTest.OffersOfADownNodeMakeNoOtherOwnerUnavailable`, which failed before.

**Cost.** If every source is slow, a pull fails after up to four timeouts instead of one.
