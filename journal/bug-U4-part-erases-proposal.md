# U4: a part's commit made an overlapping PUT give a false 304

**Found by** an independent model-run test of request histories, without a fault: 24 of 102 races.

**Symptom.** A conditional write was staged, a part of the same key was committed, and a PUT was staged before the first one's commit. Both
versions got the same second without the mark that it is shared.

**Cause.** An object, its uploads and their parts have one key hash. The owners' proposal table took the part's commit for one of the object, and
dropped the object's proposal, although the object's highest tag had not advanced.

**Fix.** The table ignores every record that is not an object's.

**Test.** `ProposalTableTest.OnlyACommitOfTheObjectEndsItsProposal`.

**Cost.** None.
