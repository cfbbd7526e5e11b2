# L25: awscli exited 0 after a failed copy or completion

**Found by** an independent model-run test of the clients. While the gateway had no monitor majority for 12 s, `aws s3 sync` 2.36.47 printed nothing, exited 0 and
had copied 0 of 8 objects. The `rm` that followed lost all 8. Release 0.2.0 did not have this bug.

**Cause.** The fix of [L1](bug-L1-late-error-looks-like-success.md) resets the connection after a late error. botocore's exception then has `response = None`, on which awscli's
handler of failures itself fails, so it records none. That is the client's defect, but only our reset turned an error of the cluster into it.

**Fix.** If the `User-Agent` has `aws-cli/` or `botocore/`, a copy or completion ends with the whole `Error` document, as in S3. botocore turns that into a 500.
Version 1.26 does not for DeleteObjects, so that stays truncated; `aws s3` does not use it. No single ending suits all clients, because mc and s3fs-fuse take a whole document for a success.
Withholding the early 200 from a last attempt was rejected: a copy of over 60 s would then time out.

The script now exits 1 with 8 error lines. Fifteen clients behind HAProxy, the CRT client among them, reported no false success for a completion, copy or batch deletion.
boto3 1.26 and awscli 2.9 now also retry a late error over HTTPS, where the reset had given them a final parse error.

**Tests.** `KeepAliveTest.BotocoreGetsACompleteLateErrorExceptForABatchDeletion` and `test_late_failure_is_an_error_that_boto3_would_retry`. The latter keeps its former assertion for
another `User-Agent`. It now also requires that boto3 begins a retry. Killing three nodes fails a write in a race with the early 200 (a plain 503 in 1 of 5 runs with three requests),
so the test pauses them, which takes 5 s, and a second case kills three monitors, which takes 3 s. Neither accepts a plain 503, and both check the `Content-Length`.

**Cost.** These clients repeat a late error that is final, such as a 412, once. boto3 1.26 and awscli 2.9 do not parse the document, so their `ClientError` has no `Error` entry.
awscli still exits 0 if a gateway dies during its last attempt.

**No bug.** L1's script for s3fs-fuse had begun to hang. Its proxy swallowed the gateway's reset and kept the client's connection open. With a proxy that closes it, s3fs-fuse retries and stores the file.

## A gateway that dies

We ran awscli 2.36.47 with one attempt, and mc from conda-forge, against a mock server. It sent one of seven prefixes, and then a close or a reset.

| Sent before the end | `aws s3 cp`, upload and copy | `mc mv`, whose deletion fails |
|---|---|---|
| Nothing; `HTTP/1.1 `; a 102 response; a 200 with a length or with chunks | Exits 0 silently, after both endings | Prints an error, exits 0 |
| A 200 without a length | Exits 1 after a close, and 0 after a reset | The same |
| A whole 503 | Exits 1 | The same |

Only a whole response reaches awscli's handler, and a dead gateway can send none. An early 200 without a length would cover the rest of a slow copy, but neither an upload, whose header has the ETag, nor
a death before that 200. It would cost a connection per slow copy, and we have not adopted it. No ending changes mc ([L21](bug-L21-mc-mv-exit-status.md)).
