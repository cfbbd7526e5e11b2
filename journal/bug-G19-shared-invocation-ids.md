# G19: forked pyarrow workers got 400 RequestTimeout for valid writes

**Found by** an independent model-run test of the fix of [L17](bug-L17-abandoned-copy.md), which caused it.

**Symptom.** Workers that are forked after the parent's first request send the same `amz-sdk-invocation-id`. Once one had retried a copy,
every later copy to that key that took 250 ms was refused, on a healthy cluster. Default retries hid it, and `max_attempts=1` gave an `OSError`.

**Cause.** We took the id for unique, and the monitors kept its record until 262,144 others evicted it. A forked process inherits the state
of the generator of the AWS SDK for C++.

**Fix.** For a `User-Agent` with `aws-sdk-cpp/`, a retry cancels only an attempt that has an earlier `x-amz-date`, or that reached its gateway
first. Messages carry ages instead of times of arrival, so no two clocks are compared. For every SDK, the hash now also covers
`x-amz-copy-source` and the digest headers of a POST, because all batch deletions of a bucket have one target.

| Rejected by reasoning | Why |
|---|---|
| Cancel unless the date is later | Dates have whole seconds. The next worker often starts within the retry's second, and its own retry then refuses the one after it |
| Cancel only if the date is earlier | It loses data if a client retries at once after a reset, while its first attempt waits in a gateway |
| Compare dates for all SDKs | A clock that is set back between two attempts would let the first one commit, although its id is unique |
| Delay the response to a retry by 1 s, so that every later request has a later date | A client with a timeout of 1 s would never complete a retry |
| One record per hash | The second attempt of one worker would renew another's record with a higher number, and cancel itself |

**Tests.** `LostCloseTest.RetryDoesNotCancelALaterWriteOfAForkedProcess`, `RetryDoesNotCancelAConcurrentWriteWithOtherParameters` and
`AttemptServiceTest.RetryOfAForkedProcessDoesNotRenewARecordWithAHigherNumber`. In the first script, 3 of 3 later workers were refused before,
and 0 of 9 in three runs now.

**Cost.** One system call for each write of that SDK. If two workers send the same request with the same id at overlapping times, and one retries, the other still
gets `RequestTimeout`, which SDKs retry: these are exactly the messages of one client that has abandoned its first attempt. With equal retry limits,
a worker's last attempt is never refused, because no higher number exists. L17 describes the opposite ambiguity.

## What remains

That cost is real. In a model-made test, two forked workers of pyarrow sent the same copy to a gateway that was paused for 8 s. One timed out and retried, and the other, which allowed only one attempt,
got an `OSError` in 3 of 3 runs. The expected failure is `LostCloseTest.RetryDoesNotCancelAnIdenticalConcurrentWriteOfAForkedProcess`.

We found no safe fix. The workers share their address, key and id. An open connection that acknowledges the probes proves nothing, because a proxy gives that for an abandoned attempt too.
To accept the request would therefore trade a retryable error for L17's lost write.

## The order of arrival

The fix exists after all: an attempt that reached its gateway before the retry needs no refusal, because [the key's history](abandoned-writes.md) orders it.
That test now passes. In exchange, an identical request that is signed in the second of another process's retry, and arrives after it, gets a 503.
Release 0.3.0 let it through, and so lost a later write if it was a held attempt.
