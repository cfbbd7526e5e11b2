# Encryption at rest: a design, not built

**Problem.** `grep` finds the text and the names of objects on a node's disk, and disks leave the building every week. A disk alone must reveal no
bytes, names or metadata. Keys must rotate without a rewrite, no key may add a way to lose data, and the main job may pay 5% of its CPU time.

Only the speed of the cipher was measured. The other figures are calculated.

## Two layers

| Option | Bytes | Names and metadata | Verdict |
|---|---|---|---|
| The gateway encrypts each object | Yes | No: nodes sort names to list them, and read records to supersede them | Needed for SSE-C only |
| The same, with order-preserving names | Yes | Leaks order and prefixes | Rejected |
| LUKS | Yes | Yes | Documented today, but optional, outside the product, and with keys of its own to lose |
| **The node encrypts its files** | Yes | Yes | Covers the log, the journal, the index, read copies and `map.journal`, and changes no protocol |

SSE-S3 is then the node's layer: the gateway accepts `AES256` and reports it once the map says that every disk is encrypted.

## The node's layer

- **Where.** A `Directory` that wraps another one. The store and RocksDB's environment both reach files through it, so the simulator and the crash tests run it unchanged.
- **Cipher.** AES-256-CTR keeps offsets and lengths, so a torn tail and a short read behave as today, and the checksums of the plaintext still detect damage. It is safe only for bytes that are
  written once. Files that are overwritten in place or reused, such as the write journal, need XTS per 4 KiB, or a new nonce for each reuse. A segment that is truncated after a crash must never be appended to again.
- **Keys.** Each disk has a random key, and each file's key is derived from it and a random nonce in the file's header. The disk key is stored on the disk, in two copies, wrapped by a key derived from `cluster.secret`.
- **Rotation.** `cluster rotate-secret` rewraps that one file, in its `add` step under both secrets and in `finish` under the new one. No data is rewritten. Old copies of the wrapped key may remain on flash, so a disk
  that was exposed together with an old secret stays readable. Only refilling it changes its key.
- **Existing disks.** The format flag is per file, so new files are encrypted and compaction converts the rest. Freed blocks keep their plaintext, so a disk counts as encrypted only if it was formatted so.

### Losing the key

Today a cluster that has lost `cluster.secret` loses only its access keys ([keys-on-data-disks.md](keys-on-data-disks.md)). With this design it would lose everything, and a monitor
backup, which contains no secret, would not help. That is the open decision.

| Option | Cost |
|---|---|
| Accept it, since every machine has a copy of the secret | A disaster that spares only the data disks loses the data. That is what "a disk alone reveals nothing" means |
| Also wrap each disk key for a recovery key that `cluster init` prints | One more thing to store, but none that a running cluster needs. It must be an asymmetric key, so that nodes hold only its public half |
| **Both, and each disk holds one of 12 shares of the recovery key, of which 8 restore it** | Whoever has 8 racks' disks has the data, as without encryption, and one disk reveals nothing. Disks that are returned over the years add up, so the shares must be renewed when a disk leaves |

### Cost

At the start of this release, a request of the main job took about 640 µs of CPU time, so the budget is 32 µs. AES-256-CTR takes 0.15 to 0.16 ns per byte from 1 KiB up (`openssl speed`, one run), and we assume 0.3 with cold caches. A write passes through it
twice, for the journal and the segment, with 1.5 times its size, and an uncached read once. At 6 reads per write and a mean object of at most 50 KB, that is
65 KB per request, or 10 to 20 µs. The larger risk is that nodes could no longer send blocks with `sendfile`, which adds two copies on loopback and none where TLS already applies.
Measure that first. Video would pay about 0.25 cores per GB/s.

## SSE-C

The gateway draws a data key per object or upload, wraps it with the customer's key, and stores it in `Version::extension.encryption`, which exists. It encrypts with AES-CTR before the erasure code, with the offset
within the part as the counter and a nonce per part attempt, so ranges, repair and the audit are unchanged. A linked copy rewraps the data key, and a re-encoding must keep the parts' boundaries and nonces. The ETag must not be the
MD5 of the plaintext, and the gateway's cache holds only ciphertext. It requires HTTPS.

## Order of work

1. The wrapping `Directory` with a fixed key, and its cost on the main job.
2. The key file, rotation and the recovery key, with a test that greps every disk and one that recovers from the disks alone.
3. The headers and the bucket setting of SSE-S3.
4. SSE-C.
