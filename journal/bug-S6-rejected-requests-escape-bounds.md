# S6: rejected requests escaped the memory bounds

**Found by** an independent model-run stress test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 200 KiB per connection without a key | The header was a slice of a receive buffer of 256 KiB | The header and any unparsed rest are copies. A rejection discards the received body before it responds | `HttpParserTest.RequestAndPartialHeaderDoNotRetainTheReceiveBuffer` |
| The same through pipelining, found by reading | Queued requests stayed while a response was unread | A rejection keeps 16 KiB, and closes the connection if there was more | `HttpTest.ClientWithoutAKeyCannotQueueMoreThanOneHeaderSection` |
| 64 connections blocked all health checks | A response below 400 made its connection irreplaceable | Health responses are replaceable | `MonitoringServerTest.UnreadHealthResponsesBlockNoHealthCheck` |
| 4 MB of input returned as 48 MB | Errors repeated their input whole, also per key of DeleteObjects | 4 KiB per element | `HttpTest.ErrorDocumentsRepeatBoundedInput` |

**Cost.** One copy of each request's header.
