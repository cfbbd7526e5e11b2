# S104: requests were authorized by their headers, not by their effects

**Found by** independent model-run tests of the access rules and of common workflows. The last four rows are from our search for the same mistake.

| Symptom | Cause | Fix |
|---|---|---|
| A copy stored tags that its user could not set, which published the object, and revealed tags that it could not read | Only `x-amz-tagging` counted as tags | The tags of a copy are unknown until its source is read. The authorizer then decides the destination with them, and `s3:GetObjectTagging` on the source |
| DeleteObjects tested ETags without `s3:GetObject`, and lacked `s3:if-match` | Only headers implied actions | An entry is decided like the DeleteObject that it stands for |
| CreateBucket enabled versioning despite a denial | An implied action was missing | The table has those of S3's documentation, which adds `s3:PutBucketOwnershipControls` |
| CreateBucket told any user which buckets exist | It reports an existing bucket without `s3:CreateBucket`, for rclone | That needs the right to list the bucket or to write some key in it |
| A restore made a private key public | It repeated the ACL with the metadata | The new version keeps the ACL only if the key still has it |
| A presigned PUT evaded a denial of `UNSIGNED-PAYLOAD` | The condition read a header | It reads what was signed |
| `${aws:username}` was empty in a trust policy for the account | It was derived from the replaced principal | The request keeps the name |
| A copy reported its missing destination as a denial of its source | Every `NoSuchKey` was taken for the source's | Not after the source is authorized |
| DeleteObjects told a user with that right in any bucket which buckets exist | Before the body was read, every resource matched | The resource is a prefix, the bucket's keys |
| A deletion tested the size or the date without `s3:GetObject`, and `If-Match: false` the existence | Incomplete table | Any condition needs it |
| A GET stated the number of tags without `s3:GetObjectTagging` | No check | As in S3, the header is omitted |
| A form of version 2 could pass for version 4 in `s3:signatureversion` (by reading) | The condition looked for a field | It reads what was verified |

No operation changed for the copy: it already passed its source to the authorizer, and the service refuses a result without that call.

**A first attempt broke rclone** for a user whose `s3:PutObject` requires a header or a tag: the right to write some key was tested with the headers of the
CreateBucket. A model-run review found that. Those condition keys now count as unknown. It also made every restored key private, even one that had always been public.
The same review found that reads of a retention or a legal hold lacked `s3:ExistingObjectTag`.

**Left as in S3.** A copy to the same key with `REPLACE` and no tags needs no action for tags. A GET and a PUT have the same effect.

**Tests.** `route_authorization_test.cc` fails for a route without a case. For each case it denies each action in turn and compares the state, and then
shows that the listed actions suffice. Its backend has no versioning, so for the lock operations it checks only the decision.
The conditions are in `bucket_policy_test.cc`, the restore in `test_bucket_restore.py` and the trust policy in `test_users.py`.

**Cost.** A copy that keeps tags takes up to three more evaluations of the policies, and a GET of a tagged object one. The account's GET in a bucket
without a policy takes none. A restore brings a deleted key back without its public ACL.
