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

**Model-made review.** The chosen option was weaker than the old check, and is tightened. It needed no declaration. So if an available owner
lacked its piece, and two other holders were merely down, 7 reachable and 2 unreachable pieces excused the read: the kind of bug that this checker exists for.
Now the version must still have 10 stored or damaged slots, and the pieces of nodes that were declared lost must bring the reachable ones to 8.
`PiecesThatNoDiskHoldsExcuseNoRead` now removes one disk at a time.
On the schedule of the commit that replaced the check, the seed still passes, with 4 exempt reads. So do 192 new seeds on the present code.
