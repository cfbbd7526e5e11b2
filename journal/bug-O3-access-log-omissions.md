# O3: the access log omitted effects and failures

**Found by** independent model-run tests of the clients, of the operator's tools and under stress.

| Omitted | Cause | Fix |
|---|---|---|
| The 32 running deletions of a cancelled DeleteObjects, and requests that a stop cancels | The line followed the `co_await` | `CancellationGuard` writes a line with `499 Cancelled` |
| Requests that the HTTP parser rejects | They had no record | They are logged and counted |
| The key of an expired URL | It was noted after the validation | It is noted first |
| The end of a long copy source | Fields had 2,048 bytes | They have 4,096 |
| A failure within a download's body | The request was logged before its body | A second line, a server error in the metrics, and a warning |
| A download that a stop or its client ends, found by a test of this fix | The same | A second line with `499 Cancelled` |

Letting the running deletions finish would give their true outcome after a disconnect, but not at `drain_timeout`.

**Tests.** Five cases of `AccessLogTest`.

**Cost.** Three allocations per streamed download.
