# S105: one client could take a gateway's thread or buffers, or the cluster's keys and settings

**Found by** an independent model-run test of the access rules. The handshakes, the buckets and the limits on users are from our search for the same mistake.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A DeleteObjects stalled a thread for 28 s | 1,000 quadratic matches without a yield | An evaluation of a policy has 2^20 steps, and denies after that. The batch yields after 4 keys | `PolicyHasNoResultAfterItsLimitOfSteps` |
| A user with a byte rate held all upload buffers | It kept them while the rate delayed it | It gets a further buffer only while as much stays free as it holds. So do all unsigned writes together | `PacedUploadsLeaveBuffersToOtherClients` |
| The slow uploads of a client without a rate did too | It had no share | [Every client has one](shares-of-the-buffers.md). A write's short response keeps no buffer | `SlowUploadsWithoutARateLeaveBuffersToOtherClients`, `SlowUploadsOfAKeyOfTheAccountLeaveBuffersToItsOtherKeys` |
| Unsigned IAM bodies held 76 KiB each | The body was read before the header's signature was parsed | A body above 8 KiB needs the id of a key, and space in a pool of 2 MiB per thread | `test_iam_reads_no_large_body_without_a_key` |
| IAM ignored the request rate | It bypassed the limiter | It takes a turn | `test_request_rate_applies_to_sts` |
| 500 concurrent requests made 501 keys; the limits on users had the same race | The count preceded the queue of commands | The leader checks and commits these one at a time | `CatalogLimitsTest` |
| 256 silent connections of a proxy blocked all accepts for 10 s | They held every permit | While none is free, a header gets 300 ms | `SilentConnectionsMakeWayOnlyAtTheLimit` |
| 3,000 TLS handshakes at once delayed a request of an open connection by 6.5 s | All ran in one iteration of the event loop | A gateway thread runs 8 steps per iteration. The delay was 39 to 52 ms, in 3 runs each on a busy machine | `BurstOfHandshakesLeavesTheEventLoopToOthers` |
| One user filled the settings, and could have taken all buckets | One limit for all | The rule of the buffers, per owner | `CatalogLimitsTest`, `OwnerShareTest` |

**Why "as much stays free as it holds".** A fixed share must be small to serve many clients, and then refuses a lone client on an idle gateway. This rule gives one client
half, and the next one half of the rest. Charging the stated size to the byte backlog was rejected by calculation: 10 s at 100 MiB/s exceed the pool. The leader
applies the rule before it proposes, because a rule in the log could never change, and so it needs no feature version.

**Cost.** Changes of users and roles, and IAM's new keys, take one commit each in sequence. A paced user that holds a fifth of the pool uploads without long stripes. A user has at most
5,000 buckets and 4 MiB of settings. A policy whose patterns need more steps denies the request. The 3,000 handshakes took 6.5 to 9.9 s instead of 6.5 s.

**Open.** A client without a rate can still occupy a gateway's CPU and connections, its reads have no share of the buffers, and the handshakes of nodes and monitors no limit. Who knows a key's id can delay IAM requests above 8 KiB.
