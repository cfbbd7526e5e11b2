# L116: one wrong clock dated objects

**Found by** a model-run tester, with unchanged daemons whose wall clocks it offset.

**How it showed.** Through a gateway that was 5 days behind, a COMPLIANCE retention of 3 days ended in its first second, and rules of 3 days deleted new objects. A node that was
200 days behind backdated its delete markers, so `NoncurrentDays` 90 passed within a minute. One that was 10 years ahead dated the later PUTs of the keys that it had expired or re-encoded.

**Cause.** Every writer took the date, the counter of the tag and the timestamp of the write id from its own wall clock. A successor's date is at least each of these.

**Fix.** `ClusterClock` follows the median clock of the owners, and `StagedWrite` takes all three from it, whoever the caller is. So do the copies that finish another's write,
the comparisons of dates with a request's arrival, and the schedule of lifecycle passes. [cluster-time.md](cluster-time.md) has the design.

**Tests.** `ClusterClockTest` shifts a gateway before and after its first write, together with 4 owners, and unnoticed. The date checker of the random runs now takes its lower bound from the nodes' clocks.

**Cost.** 10 bytes in each response to a stage or a probe, and one round for each write of a process whose clock is wrong. The end of a retention needs 9 owners instead of 8, but its removal needs 10 anyway.

**Remains.** A date that release 0.4.0 has stored too late stays, and so do its successors' dates.
