# S3 compatibility

## Problem

An archive must be able to change only its endpoint. The gateway lacked HTTPS, key scopes, CORS,
virtual-host addressing, tag changes, and the presigned URLs that boto3 makes by default.

## Tags without compare-and-swap

PutObjectTagging reads a version and writes it back with other tags. As an ordinary write, it would
undo an overwrite or a delete between the two steps. CopyObject to the same key, which rclone uses to
set a modification time, had that defect.

| Option | Result |
|---|---|
| Check again just before the commit | Narrows the race and does not close it |
| One tag record per key, which names its version | A delayed change of an old version replaces the tags of the new one |
| One tag record per version | Safe, but each GET needs a second read for `x-amz-tagging-count`, an overwrite leaks the record, and the copy stays unsafe |
| **A revision: the version's tag with a suffix** | Sorts directly after its base. No cost for reads, and no data is copied |

Only the last was built. Two things were missing from its first form:

- Tombstone collection relies on every later write having a tag of a later epoch, and a revision has
  an old tag. So each attempt must find its base still the highest among the synced owners. With that
  check removed, `DoesNotReviveAKeyWhoseTombstoneWasCollected` fails at all three sizes. We had expected
  only the empty object to fail, but freed blobs stay linkable for a while.
- With one counter, a tag change could restore the metadata from before a concurrent copy. The suffix
  has two levels, so the copy wins. A copy is still a read and then a write, so it can carry over the
  tags from before a concurrent tag change.

600 seeds of the random fault simulation, with a revision after 80% of the successful HEADs, found no
violation. Half of the seeds of `RandomRunTest` now include revisions. They check the content of objects;
only directed tests check the order of the revisions themselves. No model covers revisions.

## Other decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| A host name that is not configured | 400, if it has a dot | Path style unless the first label is a bucket: a mistyped bucket would still write to the bucket that the key starts with |
| Where scopes are checked | Before routing, from the method, the bucket and the copy source | In each operation: a new one could omit it |
| Certificate reload | Two `stat` calls when a connection arrives, at most once per second | A timer costs CPU while idle; a signal needs a hook in each renewal tool |
| Where CORS rules live | In the map, within 2 MiB | In an object: a quorum read for each unsigned preflight |
| Connection limit | A connection whose request was rejected can be replaced | Only idle ones: unsigned requests with slow bodies held every connection for 60 s |

## Abandoned ranges

MiB that the nodes read for an open-ended range of a 200 MiB object, when the client pauses for 0.5 s
and then closes. One gateway thread, loopback, three alternating runs on a 32-core virtual machine with
a load average of about 50.

| `TCP_NOTSENT_LOWAT` | 64 KiB consumed | 1 MiB | 16 MiB | Whole object, MB/s |
|---|---|---|---|---|
| Unset | 8, 8, 8 | 18, 20, 20 | 38, 42, 42 | 663, 797, 750 |
| 256 KiB | 2, 2, 2 | 18, 12, 12 | 32, 56, 28 | 790, 733, 718 |

The read-ahead follows the bytes sent, and the kernel had accepted megabytes that the client never read.

We attributed the rest mainly to the client's receive buffer. `FIONREAD` at the client and the send queue
in `/proc/net/tcp` then showed that the gateway's read-ahead was the larger part: it grew with the bytes
sent, also when the client was the bottleneck. Now it doubles only when the gateway waits for a batch, and
shrinks by a row when all batches are ready. It also starts only after the first MiB has been sent.

MiB, three runs each, with a pause of 0.3 s and a load average of about 30. The paced client sleeps 3 ms
per 64 KiB. The gateway's socket held 0.2 to 0.3 MiB in every run.

| Read-ahead | 64 KiB consumed | 1 MiB | 16 MiB, paced | 16 MiB, unpaced |
|---|---|---|---|---|
| The bytes sent | 2, 2, 2 | 4, 8, 8 | 26, 26, 26 | 28, 28, 28 |
| Adaptive, up to the bytes sent | 2, 2, 2.5 | 5, 7, 3 | 18, 18, 18 | 18, 27, 27 |
| Adaptive, up to half of them | 2, 2.5, 2 | 3, 3, 3 | 18, 18, 18 | 23.5, 27.5, 26 |
| **Adaptive, up to the bytes sent, after the first MiB** | 1, 1, 1 | 3, 3, 5 | 18, 18, 18 | 18, 27, 27 |
| Of that, in the client's receive buffer | 0.1 | 0.3, 0.5, 1.2 | 0.2 | 0.2, 1.7, 1.0 |

The client's kernel sizes that buffer; in one earlier run it held 12 MiB. We rejected the limit of one half,
because it gains nothing for a paced client and adds round trips to each download of a few MiB.

`./dev bench throughput --workload large-get --duration 4`, alternating, on a noisy machine (load average
12 to 19; at up to 60, either version varied by a factor of 2 to 3):

| Read-ahead | MB/s | Gateway and node CPU per request, ms |
|---|---|---|
| The bytes sent | 6,756, 6,363, 7,241, 7,258 | 33.3, 33.9, 31.3, 30.8 |
| Adaptive | 6,395, 6,992, 7,752, 7,690 | 30.8, 31.0, 29.4, 28.9 |

The cost is up to about one round trip for a single download that only latency limits. In simulated time,
4, 16 and 64 MiB took 3.4, 9.2 and 22.0 ms instead of 3.1, 8.3 and 21.6 ms (one seed).

## ceph/s3-tests

The selection came from a scan of each test's source and helpers for the excluded features
([s3-api.md](../docs/s3-api.md#conformance)), and did not change after the first run. Its 223 test ids, one
per line in file order, have a SHA-256 that starts with `0c0be0c7777dcf2c`.
[s3-compatibility-tests.tsv](s3-compatibility-tests.tsv) lists them with the outcomes of the last run. To
repeat it, pass the first column to pytest, with a copy of the suite's sample configuration that has the
endpoint, `api_name = us-east-1`, a valid bucket prefix, and the same access key for every user.

| Run | Dodeca | MinIO |
|---|---|---|
| First | 206 | 191 |
| With the fixes, and `BOTO_DISABLE_CRT=true` for both | 214 | 191 |
| Repeated with the adaptive read-ahead | 214 | 191 |
| Repeated after the [audit](#audit-against-the-specifications), with the same nine failures | 214 | Not run |

The fixes: an unknown `Expect` is ignored (4 tests), a malformed checksum is `BadDigest` (2), a copy range
beyond the source is `InvalidRange` (1), and a negative `X-Amz-Expires` is 403 (1). In the first run, the
signer of awscrt had failed in the client on three of those tests.

The rule excludes the presigned URL and CORS tests whose setup makes a bucket public. With a private
one instead, 10 of 15 such tests pass. Four need Signature Version 2 in headers, and one expects 403
instead of 400 for a lifetime above 7 days.

## What clients did

- The JavaScript SDK signs the CRC32 of an empty body into each presigned PUT URL, so every such
  upload got `BadDigest`. Exactly that value is now ignored there.
- boto3 1.26 signs `?list-type=2` as a part of the version 2 resource, and 1.43 does not. We did not
  imitate that.
- The Java SDK is in neither Debian nor conda-forge, so we read its signer instead of running it. It sends
  128 KiB chunks and a CRC32 trailer, with a signed `Content-Length` and `Expect: 100-continue`. Its GET can
  carry `x-amz-te: append-md5`, which the gateway ignores. A test of these requests needed no fix.

## Audit against the specifications

`src/s3` and `src/http` were read against RFC 9110, RFC 9112, the S3 model of botocore 1.43 and S3's
documentation. The suspicions were then tried on a 12-node cluster, with raw requests, awscli 2.9 and 2.36
(classic and CRT transfers), pyarrow 25, s3cmd and s3fs. After the fixes, these clients passed over HTTP and
HTTPS. No request went to S3 itself: its behavior is taken from its documentation and from users' reports.
Each fix has a unit test.

| Finding | Observed | Now |
|---|---|---|
| A repeated completion was not compared with the first | A list of two parts got 200 for an object of one | `NoSuchUpload` unless the ETags agree |
| `If-Range` accepted a date | After an overwrite within the second, a resumed download mixed two versions, 3 times of 3 | Only the ETag matches |
| `aws-chunked` with `UNSIGNED-PAYLOAD` | 200, with the chunk headers stored as data | 400 |
| `+` in a copy source was literal | `a+b` from a form encoder copied the key `a+b` instead of `a b` | A space |
| A date with an offset was no condition, nor was an invalid one in a copy | 200 although `if-unmodified-since` did not hold | The offset applies; the copy gets 400 |
| `x-amz-checksum-mode: enabled`, in lowercase | 501 for each download of the C++ SDK and of awscli's CRT client | Listed values match in either case |
| `x-amz-object-annotation-directive` | 501 for each small copy of awscli 2.36 | Accepted, like `bucket-region` and `RestoreStatus` in listings |
| Listings had milliseconds, and HEAD seconds | `aws s3 sync --exact-timestamps` downloaded the same objects on each run | Seconds in both |
| pugixml passes malformed references through | `&e;` and `a&b` were deleted as keys; `&#xD800;` put invalid UTF-8 into the response | `MalformedXML`. The gateway decodes references itself, so `&#` is also valid in CDATA |
| Ranges | 416 for a suffix of an empty object; 400 for `Bytes=` and for numbers above 2^64 | As in RFC 9110 |
| A prefix with NUL in ListMultipartUploads | It matched the separator in the index name | 400 |
| A preflight compared each header name with each pattern | One unsigned request with 7,900 names took 0.44 s under 100 rules of 20 patterns | At most 128 names |
| Smaller deviations | No `Allow` in a 405; 400 for a target in absolute form; a bucket in the `Location` of a virtual-host completion; 403 unless `x-amz-content-sha256` was a signed header; a control character in a CORS rule's id | Fixed |

Two findings need a gateway whose map predates the deletion and re-creation of a bucket. They come from
reading, and their tests use the in-memory backend: DeleteBucket returned 204 for the old bucket id while the
new bucket had objects, and a copy from the new bucket got a false `NoSuchKey`.

The two 501s are the cost of the allowlist that [s3-gateway.md](s3-gateway.md) predicted. The earlier client
runs missed them because a copy of a large file uses UploadPartCopy, and no client used the CRT. For a new
client release, compare the headers in botocore's model with `routes.cc`.

We expected a DeleteObjects of 1,000 keys without a quorum to take 32 rounds of 5 s. It took 4 s with three
nodes stopped and 27 s with three paused. A batch now also ends at its first failure after 15 s, for nodes that
keep timing out.

| Checked without a finding | How |
|---|---|
| Keys of 1,024 bytes, `..`, `//`, trailing slashes, control characters, U+FFFE and U+10FFFF | PUT, GET and copy; three kinds of listing with 6 delimiters, 5 prefixes and pages of one entry, against a model |
| Prefixes, markers and delimiters of 12,000 bytes; ten tags of the maximum length in 4-byte characters | Requests |
| Conditional writes and deletes, encryption, object lock, version ids, ACLs and expected owners | Each optional header and parameter of 24 operations in botocore's model was sent. Those of these features get 501, except the private ACLs |
| Time in proportion to the input | Up to 800,000 `aws-chunked` chunks of one byte (0.2 s), and 400,000 XML references or elements (0.03 s) |
| Failed uploads; escaping in XML, headers and logs | Reading, and the existing tests |

| Left as it is | Reason |
|---|---|
| 400 for a malformed `Range` or an unknown unit, which RFC 9110 says to ignore | The client would get bytes that it did not ask for |
| Signed headers are looked up in quadratic time | The header section has at most 16 KiB |
| pugixml builds its tree before the element limit applies | The memory is linear in a bounded, authenticated body, and is freed before the thread runs another request |
| `Location` of a completion is a relative reference | Behind a proxy, the gateway does not know the client's scheme |

## `Vary` without `Origin`

A model-run test of the clients noted that a GET without `Origin` gets no `Vary`, so a browser may reuse that cached response for a CORS request, which then fails.
S3 [is reported to do the same](https://blog.lukebriner.net/2020/08/19/random-cors-errors-on-chrome-using.html), so nothing was changed.
