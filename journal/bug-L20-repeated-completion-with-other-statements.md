# L20: a repeated completion with another list got 200

**Found by** an independent model-run test of the clients. Its script was not kept, so the unit test is the first reproduction.

**Symptom.** After an upload was completed, a second CompleteMultipartUpload got 200 although it had other part numbers, part checksums,
object checksum, checksum type or `x-amz-mp-object-size`. The client took these for verified.

**Cause.** The parts are gone by then, so the gateway compared only the object's ETag, which covers only the parts' MD5s.

| Option | Outcome, by reading |
|---|---|
| Compare the size and the checksum too | The object does not have the part numbers or the part checksums |
| Store the whole list | Up to 600 KB in each of 12 records |
| Store a digest of the request | Refuses a client that states the same parts with more or fewer checksums |
| Compare the size and the checksum, and store digests of the list as sent, without checksums, and with all | Chosen |

**Fix.** `verify_completed_object`. The digests are the metadata entry `part-list`, which no release sends to a client. A copy to the same key keeps it.
A stated checksum that the object lacks cannot be verified, and is refused.

**Tests.** `RepeatedCompletionSucceedsOnlyIfAllItsStatementsHold` and `RepeatedCompletionWithAChecksumThatTheObjectLacksFails`.

**Cost.** 16 to 50 bytes and the name per completed object. An object that release 0.2 has completed has no digests, so its part numbers and part checksums are not compared.
