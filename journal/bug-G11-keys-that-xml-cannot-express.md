# G11: boto3 could not upload a key with a control character in parts

**Found by** an independent model-run test of the clients. CreateMultipartUpload succeeded, but boto3 could not parse the response.

**Cause.** The response repeats the key, and XML 1.0 allows `&#x7;` no more than the character. S3 has the same defect, by
[a report to botocore](https://github.com/boto/botocore/issues/3496). But a PUT of such a key works, so a transfer failed only from 8 MiB on.

**Fix.** The responses to the creation, the completion, ListParts and a form upload omit a `Key` that XML cannot express. The client has sent it.
An escaped key was rejected, because it names another object. Listings keep S3's behavior: their keys are the answer, and `encoding-type=url` exists.
So does DeleteObjects, whose request is XML too.

**Test.** `test_multipart_upload_of_a_key_that_xml_cannot_express`, which fails without the fix.

**Cost.** A client with a lenient parser no longer gets that `Key`.
