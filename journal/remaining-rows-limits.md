# The remaining findings on the gateway's access rules, limits and memory

A model made these from reading release 0.4.0. Each has its state after the last round of fixes.

| Finding | State |
|---|---|
| A tag or ACL change is authorized on an earlier revision | Fixed earlier: `TagChangeIsAuthorizedForTheVersionThatItFollows` |
| A match costs the policy's size times 2 KiB; TLS handshakes have no limit | Fixed earlier for gateways, as [S105](bug-S105-one-client-takes-the-limits.md). The ports of nodes and monitors need a firewall, as the manual says |
| One key or anonymous clients occupy a gateway | Fixed for the buffers of writes, by [shares](shares-of-the-buffers.md). CPU time, connections and the buffers of reads need a new feature: rates per key and address. The manual says so |
| Quotas admit uploads while the usage is unknown | Fixed: `WritesFillTheQuotaOnlyOnceWhileTheUsageIsUnknown`. A thread that never got a report still takes the bucket for empty, because the first count after an upgrade can take hours |
| Copies, forms and chunked uploads state no size | Fixed earlier, as [S106](bug-S106-quota-is-exceeded.md) |
| Rates multiply by the gateways | Needs a new feature: an exchange between gateways |
| A version 2 URL can be signed for over 7 days | No fix is possible: it states only its expiry, so its last 7 days look like those of a valid one. It is refused before them, and a policy can deny `s3:signatureversion` |
| The access log drops lines | Needs a new feature: a setting that refuses requests while the log is full. Each dropped line is counted, and raises an alert |
| No encryption at rest; one secret on all machines | New features. `docs/security.md` says what a disk and a machine expose |
| Each operation refuses a denied action | `RouteAuthorizationTest` exists, and fails for a route without a case. For versioning and locks it checks only the decision, and IAM and STS are not in the route table |
| TLS that a TCP proxy ends counts as unencrypted | Fixed: the gateway reads the SSL field of a PROXY header. `ProxyProtocolTest.ReadsExactlyTheHeader` covers the parser only |
| Three hung disks give large PUTs to other groups `SlowDown` | Open, as [H117](bug-H117-stalled-uploads-hold-buffers.md) |
| Each bucket deletion fences all groups, and repeats a listing's round | No collapse on 24 nodes with 256 groups: beside 84 deletions per second, 2 clients listed 212 pages per second instead of 495, without an error and each within 0.09 s (one run). Not attempted on 240 nodes. A fence per bucket is a new protocol |
| The usage report at 10,000 buckets | No collapse: `bucket list` took 0.2 s, and the metrics have 2 MB. See [H116](bug-H116-connections-exceed-gateway-memory.md) |
| A blob's link list per copy | Fixed earlier, as H106. 30,000 copies took a node 163 MiB |
| A node's bounds exceed its documented memory | The manual now has their sum |
| `bucket restore` keeps an upload's id | Fixed: `test_copy_to_the_same_key_is_no_result_of_the_upload` |
| An audit's watch stops at 4,096 keys, and a repeated page loses it | Fixed: `AuditWatchListTest`. An owner still forgets the keys of a last page whose response is lost; one of the 12 suffices |
