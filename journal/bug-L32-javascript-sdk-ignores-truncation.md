# L32: after a late error, a program with the JavaScript SDK v2 exited 0

**Found by** an independent model-run test of the clients. The fix of [L1](bug-L1-late-error-looks-like-success.md) caused it.

**Symptom.** With three monitors paused, `copyObject` and `deleteObjects` of `aws-sdk` 2.1693 neither retried nor settled their promise, so Node.js exited 0
without an effect: 12 of 12 calls behind HAProxy.

**Cause.** A late error truncates the response. That SDK ignores a body that ends early with a close, into which a proxy turns our reset.

**Fix.** For a `User-Agent` with `aws-sdk-nodejs/2.`, a copy or completion ends with the whole `Error` document, as for botocore. The spaces that fill the `Content-Length` now precede
every such document: by its source, this SDK would take one with trailing spaces for a success. Its DeleteObjects gets no early 200, and so has its own status.

**Tests.** `KeepAliveTest.JavaScriptSdkVersion2GetsNoTruncatedResponse`. The first script now passes, directly and behind HAProxy over HTTP and HTTPS.

**Cost.** A slow DeleteObjects of that SDK is silent until it ends. If the gateway dies after the early 200 of a copy, the SDK's defect remains, as with any server.
