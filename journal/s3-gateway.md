# S3 gateway

## Problem

At 70,000 requests/s the gateway can spend about 10 us per small GET. It must accept what existing
clients send by default, and it must never succeed while ignoring a part of a request.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Unknown features | Each route lists the parameters and headers that it honors; the rest is `NotImplemented`. | A list of known unsupported features goes stale. A missed `?tagging` would make a PUT overwrite the object with XML. The cost of the allowlist: a new harmless header fails until it is listed. |
| HTTP | Beast's `basic_parser` without I/O, recording views of the receive buffer. | Beast's streams need Asio, which the simulator cannot host. Its field container allocates per header. |
| `aws-chunked` | A decoder of our own. | Beast's chunk parser: signed chunks need their own state, and the trailer section must tolerate a bare LF. |
| Rejection under `Expect` | Respond, then close. An empty body always gets `100 Continue`. | Keeping the connection: the client may or may not send the body, so the next bytes are ambiguous. |
| Hashes | Reused OpenSSL contexts; one keyed HMAC context per secret and day. | One-shot calls look up the algorithm each time, and the signing key takes four more HMACs. |
| CRC64NVME | Carry-less folding in four lanes; the last block goes through a byte table. | ISA-L 2.30 lacks it, and Boost.CRC is bytewise. |
| Memory | A request reserves its whole window before it starts, and holds nothing while it waits. | Reserving buffer by buffer lets transfers deadlock, each holding a part. |
| Connection limit | Close the connection that has waited longest for a request. | Not accepting lets idle connections block new ones for the idle timeout. |
| Malformed `Range` | 400. | Ignoring it, which HTTP allows, returns bytes that were not asked for. |

## Measurements

One gateway thread over the in-memory backend of the unit tests, on a 32-core AMD EPYC virtual
machine that other work had at a load average of about 30. `s3load`, closed loop, 64 connections,
GETs of 1,000 objects of 4 KiB, three runs of 4 s; CPU time from `/proc/PID/stat`.

| Run | Requests/s | User CPU per request | System CPU per request |
|---|---|---|---|
| 1 | 53,100 | 7.0 us | 11.8 us |
| 2 | 51,000 | 7.2 us | 11.7 us |
| 3 | 38,300 | 8.2 us | 12.0 us |

The user time includes the event loop and the backend. Its profile is flat: the largest symbol is
`memcmp`, at 8%. The system calls cost more than the gateway, so we stopped there. The rejected
options above were not built or timed.

CRC64NVME over a 256 KiB buffer in cache, on the same loaded machine: 6.9, 7.1 and 11.8 GB/s.

## Wrong guesses

- The memory budget began as one first-in, first-out pool. About 100 stalled downloads would have
  queued every small GET behind a waiting large one. Small reservations now have their own pool.
- We assumed that pugixml rejects ill-formed characters. It accepts them, so a DeleteObjects from
  boto3 with a control character in a key deleted the keys and then returned XML that boto3 could
  not parse. A reference to NUL would have cut a key short and deleted another object. The text is
  now validated before it is parsed.
