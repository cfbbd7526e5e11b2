# A frozen peer delayed a returning node by several timeouts

**Found by** a model-run reviewer, on real processes: 4.3 to 5.5 s, against 2.7 s before commit ad7de03e.

**Cause.** Since that commit, all shards of a leased node ask for summaries at once, and choose their source long before they pull. Each shard that had chosen the frozen peer then
held one of the 16 permits for the 2 s of `kPullTimeout`. Spreading the sources had reduced their number, but not to 16.

**Fix.** A shard chooses among the owners with an equal hash only when it has its permit, and leaves out those that have been silent for 100 ms. Only the pulls in flight wait for the timeout.

**Test.** `FrozenPeerTest`, with 512 groups: 5.3 s before, and within its limit of 2.65 s afterwards.

**Cost.** No message.
