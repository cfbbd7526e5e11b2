# L138: a failed ordered write becomes the latest version when a later PUT is removed (open)

**Found by** a model-run tester, who followed up a failed random history. One crash of a gateway suffices, and 0.4.0 has it too.

**Symptom.** A conditional PUT, a completion or a copy to the same key fails. A later PUT succeeds, and its version is removed. A GET then returns the failed write for 6 to 9 of 100 keys, and for none without the crash.
With `NewerNoncurrentVersions` 1, the late version displaced an acknowledged one in 7 of 100 keys.

**Cause,** by reading. An unconditional PUT does not settle the key's Paxos instance, so the failed entry stays pending, and the removal's refresh commits it.

**Fix left to try.** With versioning, run `settle_key` when an unconditional write passes a stalled ordered one. There is no test yet.
