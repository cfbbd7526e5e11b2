# H102: background work filled a healthy cluster

**Fixed. Found by** three model-run testers, on 0.4.0, without a fault.

| How it showed | Cause |
|---|---|
| 12 nodes of 100 MiB are 64% full of multipart videos. Their re-encodings fill every disk and fail, and PUTs get 507 for about 70 s. The same happens right after the upgrade from 0.3.0 | A node compared only its own present usage with 80%. It ignored the object's size and the other nodes' work, and the blocks had a client's space limit |
| On 33 MiB of flash, PUTs get 507 from about 45,000 objects of 8 KiB, while read copies have 14 MiB | The copies left a sixth of the quota free, and the store needs its reserve plus 1.5 times its index. The copies shrank only if the store grew |

**Fix.**

- Each batch of a re-encoding states how much of its tail the owner will still get. The owner reserves that for 30 s, and refuses it unless it fits below 80% beside the other reservations.
  One refusal ends the re-encoding, because that owner would otherwise repair its piece later. The node then waits for a random 30 to 60 s.
- A node begins no object of which its own share exceeds that limit. That covers objects with many tails.
- The copies on flash also leave free what the store states as the margin of its index.

In the first case 0 of 197 PUTs now fail, where 140 of 198 did. In the second, all 56,000 PUTs succeed, and the copies shrink to 3.8 MiB.

**Cost.** `PutBlocksRequest` has one more field, which an owner of 0.4.0 ignores. A cluster near 80% re-encodes slowly: in the first case, 1 of 8 videos in 100 s, with 14 refused attempts.
A refused attempt can leave up to 4 batches on the owners that have accepted it, and counts toward the 8 failures of its object.
If clients write at the same time, a running re-encoding can still be refused, and its blocks stay until a checkpoint.

**Options, not built.** With a plain limit and no reservation, re-encodings that begin together all fail halfway, and leave the space up to the limit as garbage.
A check of the owners' usage by the re-encoding node has the same race.

**Test.** Both cases of `BackgroundSpaceTest` fail without the fix. `test_reencoding_leaves_space_for_clients`, the former expected failure, checks on real processes that no PUT gets 507 for 20 s.
With 600 objects the case of the copies passed without the fix: the simulated flash was full only after 1,194, and with the fix after 2,350.
