# Presigned URLs, errors and the remaining clients

The simulator stops below the S3 layer, and the audit signs only headers and reads only the `Code` of an error. So neither
could see any fault below. The S3 tests had checked what a presigned URL allows, never an edited URL, and no element of an error.
`compatibility_test.cc`, `keep_alive_test.cc`, `form_upload_test.cc` and `test_s3_clients.py` now do.

## Presigned URLs

boto3's default presigned listing, with the prefix edited out, listed the bucket. The gateway cannot tell an edited URL
from one that never had a prefix, so it refuses every version 2 listing. Refusing version 2 altogether would break boto3's default
GET and PUT. The search for other unsigned input that selects objects found the body of DeleteObjects. A signed CRC does not bind
it, because a second body with the same CRC is easy to construct.

The first attempt refused after the signature check. boto3 1.26 signs `?versions` and `?uploads` wrongly, so those got
`SignatureDoesNotMatch` without the remedy. The refusal now comes first.

## Errors

smart_open reads `ActualObjectSize` and assumes 0 without it. fsspec searches the message for "pre-conditions". s3fs-fuse takes
the region from "expecting '...'". So these messages have S3's text. The element names are from LocalStack's API model, and
were not compared with S3 itself.

## Unknown input

The routes rejected everything that they did not list, which refused harmless input. Ignoring everything unknown would make
`DELETE /bucket?newSubresource` delete the bucket. The gateway now rejects the features in botocore 1.43's model, by family
prefix, and parameters that have the form of a subresource.

## Regions

Answering only GetBucketLocation and ListBuckets for `us-east-1` would leave CreateBucket and presigned URLs of a client without
a region. A cluster has one region, so the region in a signature protects nothing, and every operation accepts `us-east-1`.

## Long operations

| Option | Outcome |
|---|---|
| Always send 200 at once | Hides every error from a simple client |
| Send 200 after 1 s | Chosen. pyarrow leaves after 3 s below 1 byte/s. Its move of 1 GiB took 4.4 s and one request |
| End a failed response without its last chunk | Safer for a simple client, but SDKs would retry errors that are final |

A failed write of the whitespace detects the disconnect. Reading for it would cancel a client that only closes its output. The
audit's client treated any 200 as a success, and now checks the body.

## Access log

Requests append to a buffer under a mutex that is never held during I/O, and one thread writes it every 50 ms. Writing through
the process log was rejected because that blocks on standard error. The writer keeps what it could not write, so a full disk
tears no line. It is off by default because it needs a path and a rotation: at 35,000 requests/s and 350 bytes per line, a
cluster writes 1 TB per day, by arithmetic.

## Fixity manifest

Listing the objects before or after the audit cannot tell which version the audit verified, and `object locate` per object would
read everything again in random order. So the audit's pages carry the records that they verified, and the command merges the 12
shards of a group. That sends each record 12 times, which is small beside reading its pieces.
