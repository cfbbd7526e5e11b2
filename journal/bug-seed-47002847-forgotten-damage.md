# Seed 47002847: the simulation forgot damage that no repair had undone

**Found by** a run of 3,000 new seeds on commit f1a70f9.

**Symptom.** The check of a grant found a write in 8 slots, with only one more slot damaged. The leased node owned no slot.

**Cause.** The checker was wrong, not the product. The write was saved on 10 slots, and two of them then lost their disks. A third holder was paused, and
the operator declared it lost. With 7 pieces left, one of the damaged owners skipped the write and reported its slot as complete, as the
[protocol](../docs/protocol/README.md) specifies. `DamageTracker` took that report for a repair. It could also have allowed a third disk to be damaged.

**Fix.** If a holder in the group was declared lost meanwhile, a slot stays damaged until its store has the pieces of the versions that began
before the damage. Otherwise the owner's report still ends the damage, so a false report still fails the checks.

**Test.** `WrongDeclarationTest` failed before on the tracker's count. Its other half passed without a change of the product: once the holder has returned,
all 12 pieces are stored when a lease on it is granted. With the fix alone, the seed has the same log up to the grant, and passes.

**Cost.** None in the product.
