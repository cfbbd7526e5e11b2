# H102: background work fills a healthy cluster

**Open. Found by** three model-run testers, on 0.4.0, without a fault.

| How it shows | Suspected cause |
|---|---|
| 12 nodes of 100 MiB are 64% full of multipart videos. Their re-encodings fill every disk and fail, and PUTs get 507 for about 70 s. The same happens right after the upgrade from 0.3.0 | `Reencoder::is_cluster_ready` compares only the node's present usage with 80%. It ignores the object's size and the other nodes' work, and the blocks have a client's space limit |
| On 33 MiB of flash, PUTs get 507 from about 45,000 objects of 8 KiB, while read copies have 14 MiB | The copies leave a sixth of the quota free, and the store needs its reserve plus 1.5 times its index. The copies shrink only if the store grows |

**Proposed, not tried.** Owners refuse the blocks of a re-encoding above 80%, and a full store evicts copies.

**Test.** `test_reencoding_leaves_space_for_clients` is an expected failure. The copies have none.
