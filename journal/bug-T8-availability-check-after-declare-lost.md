# T8: the availability check requires a read of an object with 7 reachable pieces

**Found by** seed 92003374 of the cluster simulation. **An error of the checker.**

**Symptom.** `availability: kind=2 of key=d000/k0002 on gateway=gw4 failed after 227 ms with a healthy quorum: cannot decode the latest version`.

**Cause.** Three of the version's 10 holders were down and declared lost, which exceeds P1. Their slots got new owners and were
available again, so the check required the read to succeed. The holders returned later, and nothing was lost.

| Option | Why not |
|---|---|
| Exempt the error "cannot decode" | It would hide a read that ignores a reachable piece |
| Exempt groups with a holder that is declared lost | It would exempt their intact objects, and their writes |
| Exempt every version with fewer than 8 reachable pieces | It would hide a version whose pieces the product has dropped |
| **Also require that the unreachable and damaged slots bring it to 8** | Chosen |

**Test.** `AvailabilityCheckerTest` scripts the case, and plants failures that must still be reported. On the schedule of 4c48f4f, the seed
passes with 5 exempt reads. In 256 new seeds, no read was exempt.
