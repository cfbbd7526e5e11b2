# G110: a tag change or removal was refused without a fault

**Found by** `test_tagging_outlasts_removals_of_the_latest_version`, which got one 503 on a loaded machine. The simulator repeats it with syncs of 25 to 200 ms.

A write is refused if another one arrives 250 ms after it and still gets its ticket first. That is meant for a stalled gateway, but three waits for disks did the same.

| Cause | Fix |
|---|---|
| The ticket came with the stage, after reads that can write back or refresh the head | A query takes it first. With versioning, a request without a version id also omits the read of the S3 layer, unless a policy needs the object |
| An ordered write counted as stalled after 1 s in its ballots, lost its position and was judged again | It sends a query every 0.5 s while 10 owners answer |
| A tag change that had waited for a PUT found the later removal of that version in its queue | Such a removal counts as no arrival, because nothing can undo it |

The first fix alone left the other two refusals, and a read that only omits the refresh still waited 550 ms for its write-back.
It also made a change that object lock refuses count as a later write, which a model-run review found; `IsNotRefusedAfterAChangeThatObjectLockHasRefused` shows that.

**Test.** `ContendedKeyTest.RefusesNoRevisionBesideRemovalsOnSlowDisks`. On real processes, with that test's requests and a gateway that pauses for 350 ms about twice per second,
25 of 120 tag changes got 503 before, and 0 of 104 afterwards. With syncs of 90 ms, it was 1 of 61 and 0 of 93, and the PUTs and removals were a quarter fewer.

**Cost, counted.** One read round per revision or removal of a version, and two if it raises its ticket. A write that runs on slow disks now blocks its key for as long as it takes, not for 1 s.

**What remains.** A gateway that stalls for 250 ms before its ticket must still refuse, because the change would replace the tags of a later PUT. Requests with a version id, those without versioning and conditional PUTs
still make one read before their ticket, which waits for a sync if it meets a commit.

## A repeated commit

Two of about 600 random simulations refused a slow PUT whose commit a fence had interrupted, with a healthy quorum. It went on if its repeated stage found a higher version, but not if only the following query did.
It now reads the key, and repeats a commit that is below its version. The failing seed passed through that path with the fix; there is no directed test.
