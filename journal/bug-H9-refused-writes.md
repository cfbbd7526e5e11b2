# H9: refused PUTs blocked leases and listings

## How it showed

An independent model-run test at scale kept writing while too few owners were up. On the healthy cluster afterwards, 461,000 refused PUTs made every lease
fail with `BARRIER_TIMEOUT`, and 300,000 made the listing of their empty bucket fail with 503.

## Cause

1. Each barrier proved again that every such write cannot be decoded, by reading its pieces from all holders.
2. A listing's step counted only the keys with a version, so one step covered all keys that had only a staged write.
3. A rerun on a busy machine showed a third cause. One timeout failed a returning node's catch-up pass, and the next pass repeated every proof, so the nodes had not caught up after 400 s.

## Fix

1. A barrier repeats at most 64 proofs per node. No promise needs the others. A write that was acknowledged or read has a version on some barrier owner. The pull
   copies that version, which voids the proof. A commit after the barrier's fence needs a new stage on 10 counted owners. Any other write was never saved; if
   it surfaces, it has the 10 pieces of its stage, and is repaired then.
2. The step counts every row, and returns the name at which to continue.
3. The passes of one catch-up share their proofs.

With 903,000 refused PUTs, a lease then still took 11 to 13 s of its 15 s on a busy machine, because the barrier looked up each record for a new version.
The store's hash observer now reports those changes, so the barrier reads only the list of ids. Two leases then took 3.3 and 3.1 s.
The returning nodes still prove each write once, which took 224 and 379 s in two runs at a load average of 40 to 100.

Having each owner report the oldest write that it has staged since a proof would keep all proofs exact. It was rejected for its new message, as no promise gains from it.

## Tests

`RefusedWritesTest`.

## Cost

With more than 64 undecodable writes on a node, an unacknowledged write whose pieces arrived after its proof may have only 8 pieces outside of a lease.
The barrier and the listing still take time in proportion to the refused writes, for their index rows.
