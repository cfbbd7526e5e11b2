# M37: a write that waits for a contended key is refused without a fault

**Found by** a [model-made review of the changed tests](review-of-changed-tests.md). A model-run test on real processes saw the same 503 for about 90 of 3,800 writes of hot versioned keys.

**Symptom.** In the simulator, 47 conditional writers whose condition always holds and one unconditional writer share a key for 5 s. 665 writes get 503. At 9a00ba7f, none does.

**Cause.** It is the price of the fix of [L40](bug-L40-contended-write-follows-a-later-one.md). An ordered write waits in [the queue of its key](queue-of-a-key.md), and unconditional writes do not.
Once one that arrived 250 ms later has passed it, it must not replace that version. A condition on an ETag would get 412 then anyway, so tag and metadata changes suffer most.

**The availability checker hides it,** since it allows the refusal after 250 ms instead of 1 s. A trial allowed it below 1 s only if an unconditional write of the key had begun later.
Seeds 141, 165, 171, 261 and 327 of 400 failed at 79a8355f, after 643 to 878 ms. So slow steps suffice, without a later unconditional write. That path is not analysed.

**Fixed later** by [tickets](tickets.md). The earlier attempt: An overtaken write could count as overwritten, as an unconditional one does, if its condition held for the version before the later write. A fix should restore the checker's 1 s.
Unconditional writes could also wait for the earlier ordered ones, and then stage again. By reasoning, that only moves the 503 in a versioned bucket, to the waiting PUTs that pass each other.
If those also waited for each other, one tag change could start a queue on a hot key that never drains.

**Test.** `ContendedKeyTest.RefusesNoOrderedWriteBesideAnUnconditionalWriter` is the expected failure.
