# L105: lifecycle removed a version that had become the latest again

**Found by** two model-run testers, independently, without a fault.

**How it showed.** A client removed a delete marker or the latest version while a `NoncurrentDays` pass ran. HEAD got 200, and the pass then removed that version and all others.

**Cause.** The pass listed a key's history once, and then removed 50 versions per second. No condition covered the successors.

**Fix.** After its stage, each removal by a rule settles and reads the successors that the rule needs. A client's removal finishes or voids the staged expiries of its name in its own ballot.
See [expiry-order.md](expiry-order.md). Before `dodeca cluster upgrade`, only the first half works, which leaves the duration of one ballot, or of a node's stall.

**Tests.** `ExpiryRaceTest.VersionThatIsTheLatestAgainStays`, `VersionThatIsAmongTheKeptOnesAgainStays` and `ExpiryScheduleTest.PassKeepsTheVersionsThatARemovalHasMadeTheLatestSinceItsListing`.

**Cost.** One read round in each client's removal of a version. An expiry settles and reads up to `NewerNoncurrentVersions` + 1 successors, concurrently, with the highest count of the rules for its prefix.
With `NewerNoncurrentVersions` 100, a pass over 300 versions took 32 to 43 s instead of 6.5 s on a loaded machine, whether it checked them in turn or concurrently.
An index of the clients' staged removals would replace those reads by two listings; it is not built.
A pass that finds a successor missing leaves the name, and is repeated after an hour.

**A failed attempt.** One small round, which asks 8 owners for a successor's tag and stages, replaced the settlement and the read of each unchanged successor. The pass took 26 and 28 s, against 25 and 30 s without it,
6.6 s in 0.4.0, and 6.6 to 8.4 s with one kept version. So it was dropped. Our guess is that the burst makes the nodes of a loaded machine poll on a grid, which slows every later round; that was not tested.
