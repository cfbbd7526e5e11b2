# The gateway's defaults, and its assumptions about libraries and S3

A model-made review listed these points. Each was checked against the source that the table names. Nothing was run against Amazon's S3.

## Changed

| Point | Evidence | Change | Test |
|---|---|---|---|
| Plain HTTP beyond loopback only logged a warning | Omitting two keys exposed every object and presigned URL | The gateway, and `--check-config`, refuse it without `allow_plain_http`. Config files had no boolean values, so `false` had to be defined: it is the absence of the flag | `test_plain_http_beyond_loopback_needs_a_setting` |
| No `close_notify` | RFC 8446, 6.1 requires it before a close. OpenSSL 3 reports its absence as `unexpected eof while reading` to a client that reads to the end | It follows the last complete response and the idle timeout | `test_complete_response_ends_with_close_notify` |
| `Digest` aborted without MD5 | `EVP_MD_fetch` returns null under the default property `fips=yes`, so the first upload ended the gateway | MD5 comes from a library context of its own, which reads no configuration. It computes the ETag, which S3 defines | `DigestTest.Md5WorksIfTheSystemAllowsOnlyFipsAlgorithms` |
| CRC64NVME used PCLMULQDQ without a check | Debian 12's ISA-L 2.30 has only the ECMA, ISO and Jones polynomials (`crc64.h`); later ones have `crc64_rocksoft_refl` | A check of the CPU selects the existing table. Use the library once the platform has it | `Crc64Test` under `qemu-x86_64 -cpu Nehalem`, by hand |

Sending `close_notify` from the stream's destructor would cover every close, but also a failed download, whose only sign for some clients is the missing alert.
An idle connection that is evicted or closed by a stop still gets none; no response is pending on it.

The query `-fips` for MD5 was the alternative. It needs the default provider to be loaded, which a FIPS-only configuration does not do.

## Kept

| Point | Evidence | Reason |
|---|---|---|
| The monitoring endpoint serves plain HTTP beyond loopback | `test_metrics_beyond_loopback_need_tls` | It then serves only the health checks, and refuses the paths that take a token. Load balancers need those checks |
| A cluster error fails a whole DeleteObjects | S3 can report it per key. s3fs (fsspec) discards those errors in `_bulk_delete`, and SDKs do not retry them | Reporting it per key was [a false success](bug-L19-refused-batch-deletion.md). A 503 is a valid answer to any request, and a repetition is harmless. `BucketTest.ClusterErrorFailsTheWholeBatchDeletion` |
| `x-amz-bypass-governance-retention` is accepted | LocalStack's recordings of S3 show `400 InvalidArgument` for a bucket without object lock. `nuke_bucket` of ceph/s3-tests sends it for every bucket | A real difference, but refusing protects nothing, and would fail the teardown of that suite. The manual states it. Object lock must authorize the header as an action of its own |
| GetObjectAttributes is missing | It gets 501 | A missing feature, and no wrong answer |
| A key without options can delete everything | Creating it needs the cluster's secret, and no key exists by default | It is the account's root key, which the first upload needs. A mandatory scope flag would break every script, and the flag for "all" would become the habit. Users with policies that deny by default are the remedy |
| The access log can drop lines | S3's user guide calls its server access logs "best effort" | Blocking would let a full log disk stop all requests. A drop is counted in a metric and marked in the log, and now raises `DodecaAccessLogIncomplete` |
| A manifest can omit an object that is written during the audit | The audit pages by write id, so even an overwritten key can be missed. S3 Inventory is likewise "a rolling snapshot" | Each line states a verification, which such an object has not had. Detecting the omission needs all keys in memory, or a second pass with the same race. The manual now names overwrites and tag changes |
