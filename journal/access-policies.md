# Policies, users and sessions

**Problem.** An HLS stream could not be published: a presigned playlist does not sign its segments. A key had one access level for all
its buckets, and issuing one needed `cluster.secret`.

Unless a figure is given, the options were compared by reasoning, and only the chosen one was built.

## One decision

`Authorizer` combines the key's scope, the policies and the ACLs. The scope is an upper bound, so every existing key keeps its rights
unless a policy denies them, and gains none.

Three inputs arrive after the header: the tags and the ACL of the existing object, the tags in a body, and the keys of a DeleteObjects.

| Option | Verdict |
|---|---|
| Read the object before the operation | A second quorum read, and an overwrite between the two serves bytes that were never authorized |
| Each operation evaluates the policy | A new operation can forget it |
| **A third truth value** | The header's decision is yes, no or unknown. After unknown, the operation submits the record that it has read. If it does not, the service replaces its response by 403 |

The fuzz target checks that a decision that was made without a value holds for any value. 750,000 inputs under libFuzzer, ASan and UBSan found nothing.

The same mechanism reports a missing key only to a client that may list the key or `KEY/`. That fixed rclone under a key with a prefix,
which sends a HEAD for the directory's name. A constant 404 for that name would have been a false one whenever the object exists.

| Question | Choice | Rejected, and why |
|---|---|---|
| What a bucket stores | The policy's text, parsed once per revision and thread | The parsed form would have become a stored format |
| An unknown element, key or action | Refused | In a denial, it would silently deny nothing. So are a repeated JSON member, and `s3:ExistingObjectTag` on an action that lacks it |
| `public-read` on an object | The first one sets a flag on its bucket | Without the flag, every unsigned GET on every private cluster would cost a quorum read |
| An unsigned request for an unknown bucket | 403 from the local map | 404 needs the monitors, and reveals names |
| When a change of a policy returns | After the nodes have stored the map, like a revocation: 0.5 s for `mc anonymous set` | After the commit: a recovery of the monitors could bring a deleted public policy back |
| A copy source in a condition | Decoded | The raw header has many encodings |

The first PutObjectAcl was a revision of the kind for tags. Of two concurrent ones of that kind, one replaces the other, so a tag change could
have undone a change to `private`. Reading found it, and no test covers that race.

## Cost

Instructions per cached GET of 4 KiB, one at a time, by callgrind over 300 requests, one run. The whole gateway takes 130,000 to 134,000, and 99,000 without a signature.

| Request | Finding the principal and its address, and deciding |
|---|---|
| Key of the account, no policy | 720 (1,370 before `authorize_route` returned early for it) |
| The same, under the policy of `mc anonymous set download` | 4,600 |
| Unsigned, under that policy | 4,200 |
| A user with one statement | 5,000 |

## Users

Users and roles are in the map, with their policies, up to 2 MiB. [Bucket settings](bucket-configuration.md) left the map because each
log entry copies it. The placement table is larger than this limit, and the keys, which must change together with their users, are there already.
A change names the revision that it was derived from, so one that is delayed on its way to the leader undoes no later one. We took that for enough. A model-run tester then paused a
gateway with a PutUserPolicy in its socket: it read the revision after the pause, and replaced a later denial. These changes now pass the leader's table of arrivals, like those of buckets.

Keys are administered through IAM on the gateways, because `aws iam` exists and a policy can already express who may do what. A second secret
for the monitors' protocol would have needed a check in every handler.

| Temporary credentials | Verdict |
|---|---|
| As keys in the map | Each session would be a log entry, a new map on every node and a rewrite of its `map.journal` |
| A token under the cluster secret | A rotation ends all sessions, and a revocation of the source key needs a lookup anyway |
| A token under the secret of the source key | Its holder could forge any session |
| **A token under a second, hidden secret of the source key** | Nothing is stored. The session's secret key is the token's HMAC, so the request's signature also verifies the token |

MinIO ignores `RoleArn` and gives the caller's own rights. A caller who names a narrow role would then hand out all of its own, so roles are real here.

## ceph/s3-tests

Revision 5b39871, `test_s3.py`, boto3 from conda-forge, `BOTO_DISABLE_CRT=true`, 12 nodes. The selection was fixed before the run:
`-k '(policy or public_block or block_public or ignore_public) and not post_object and not logging and not sse_'`. The main user is a key of the
account. The others are one user that may only create and list buckets.

**35 of 47 pass (74%)**, among them all tests of the public access block. That misses the goal of 90%.

| Not passed (`test_bucket_policy_…`) | Reason |
|---|---|
| `upload_part_copy`, `put_obj_copy_source`, `put_obj_copy_source_meta` | They expect a second account to own the bucket or the object that it has created. Here it is a user of the same account, and needs a policy |
| `different_tenant`, `tenanted_bucket` | Ceph's tenants |
| `put_obj_kms_noenc`, `put_obj_kms_s3` | Server-side encryption is not implemented |
| `put_obj_grant` | `x-amz-grant-*` is not implemented |
| `set_condition_operator_end_with_IfExists` | It expects that an allowance which does not match denies the bucket's owner. It is marked `fails_on_rgw` |
| `put_obj_request_obj_tag` | It adds the tag to the requests of another client than the one that it tests |
| `deny_self_denied_policy`, and with `_confirm_header` | Skipped by the suite, which needs Ceph's accounts. The header gets 501 |

A second selection, `-k '(acl or anon or object_raw or access_bucket or cors or 100_continue) and not policy and not logging and not sse_ and not bucket_acl_grant and not header_acl'`,
passed 51 of 87, and no failure was an access that should have been denied. 16 need `public-read-write` or a grant, 9 need tenants, a second account or Signature Version 2 in headers, and 5 reduce the
owner's own grant, which has no effect here. 2 expect CreateBucket to fail for an existing bucket, 2 an unsigned ListBuckets or 404 for a missing bucket, and 1 expects 403 for a lifetime above 7 days. `test_cors_origin_response` was not examined;
an unsigned GET does get its CORS headers.

## Open

- No independent search for a request that a policy should deny is recorded here.
- A change of tags or of an ACL is authorized on the version that it read, and applied to later revisions of that version.
- Matching takes up to the size of the policy times 2 KiB of a header. Only a policy that was written for it comes near that.
- The fuzz targets do not reach IAM and STS, and no simulation has users, policies or quotas.
- A form upload needs a signature even if the policy allows everybody to upload.
- Anonymous clients and the keys of the account have no rate.
