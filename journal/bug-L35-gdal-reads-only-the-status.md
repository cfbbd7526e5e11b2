# L35: GDAL took a failed copy or completion for a success

**Found by** an independent model-run test of the clients. On a cluster that was 59% full, 24 runs of `gdal vsi move` exited 0, and 23 objects existed under neither key.
Release 0.2.0 loses objects in this way too.

**Cause.** Every HTTP/1.1 client got status 200 after 1 s. GDAL 3.13 ignores the truncation that [L1](bug-L1-late-error-looks-like-success.md) added, and deletes the source.
We had accepted that for unknown clients, because S3 has the same protocol: its reference, as botocore 1.29 contains it, says of CopyObject that "a 200 OK response can contain either a success or an error",
and the like of a completion, but nothing of the kind for DeleteObjects. That was the wrong default, because a full cluster or a pause of 4 s causes a late error here.

**Fix.** Only a `User-Agent` that names an AWS or MinIO SDK, awscli, rclone, s3fs or `object_store` gets the early response. All others wait for the status of the outcome.
With three monitors paused, the first script lost 6 of 6 objects before and none now, and none with three racks paused.
Exempting only GDAL was rejected: the next such client would lose data, whereas one that the list omits at worst times out.

**Tests.** `KeepAliveTest.UnknownClientGetsTheStatusOfTheOutcome` and `EachKnownClientGetsAnEarlyResponse`. The tests of the early response now send a listed `User-Agent`.

**Cost.** The timeout of an unlisted client must cover its whole operation. The example HAProxy allows 5 minutes. Such a client also gets no spaces as probes, and most get no others
([L17](bug-L17-abandoned-copy.md)). The AWS SDKs that we have not run are listed on the strength of S3's protocol.

An independent model-run test measured that cost. GDAL and delta-rs timed out during a copy of 7 s while a partition cut them off, and the copy then replaced a later PUT in 6 of 6 runs, against none before.
So it did behind HAProxy in HTTP mode without `option abortonclose`, for curl too. delta-rs detects a late error, so `object_store` joined the list.
We first listed all its versions after testing one, and the same test lost 3 of 3 moves with 0.10.1. It now needs 0.12. For the others this remains a case of L17.
We kept the fix, because that loss needs a timeout, a hidden close and a later write of the key, whereas this bug needed no fault. TCP keepalive might reveal a lasting partition, but we have not tried it.
