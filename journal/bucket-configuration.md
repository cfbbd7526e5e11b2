# Bucket settings outside the map

**Problem.** CORS, the only bucket setting, touched 15 files: the map, a request, a command, its handler, the events, the backend and the
operations. Seven more settings are planned. The rules were part of `ClusterMap`, which `apply_batch` copies and compares for every log entry,
and which each gateway thread copies for an update while a request holds the old map.

Being in the map also gave CORS three properties, which had to stay:

1. A gateway has the rules of the map that it serves, also without monitors, and also if it got that map from a node.
2. A recovery finds them in the nodes' `map.journal`, with no backup.
3. They change atomically with the bucket. That matters more for a policy than for CORS.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Gateways fetch a bucket's document at its first use | Loses 1: a cold cache fails requests while the monitors are down, and each change adds a round trip to a request. Nodes need a second fetch loop and archive file for 2, and a recovery can find a revision whose document no node has yet |
| Documents as objects in a system bucket | Unbounded in size, but a read quorum precedes authorization, and the revision and the object need a two-step commit |
| A shared pointer to the documents in `Bucket` | Cheap copies, but serialization, equality and every user of the map still include them |
| **The map has a revision per bucket, and each `MapUpdate` carries the documents of later revisions** | All three properties follow from the existing subscription, archive and recovery |

A revision is the epoch of the change, and the documents are ordered by it. The epoch that a subscriber already sends is therefore its cache's
revision, and selecting what it lacks is one `lower_bound`. `SectionCache` decodes a section once per revision. The monitors know only section names
and sizes, so a new setting changes no command, message or stored format. It needs a feature version only if an older gateway must not ignore it.

**Cost.** Every node and gateway thread holds all documents, as it held the CORS rules, so they are limited to 8 MiB per cluster. That is 838 bytes
per bucket at the limit of 10,000 buckets. If policies need more, the gateway's threads should share one copy first.

## Feature version 3

A gateway at version 3 sends the old request and reads `Bucket::cors_rules`. `RaiseFeatureVersion` moves the rules in the log entry that raises the
version, and an old command that follows it is converted. Versions 1 and 2 stored the same field. `bucket/cors_section.*` has the conversions.

## Check

Bucket tags were added afterwards: in `src/`, their commit has `s3/operations/bucket_tagging/` and one entry in the route table.

Writing the second setting showed a trap for the third. Signature Version 2 signs a fixed list of subresources, so the holder of a presigned
`PUT /bucket` could append `?publicAccessBlock` once that route exists. `authorize_presigned_request` now refuses version 2 for every route whose selector it does not sign.

## Routes and actions

Each route states its action in AWS's policy language and the kind of its resource, and `evaluate_access` decides on those alone. Two results differ
from before, and neither grants access to data: an `x-amz-copy-source` header on an operation that ignores it is no longer authorized, and a malformed
one gets its 400 before a missing bucket's 404 for every key.
