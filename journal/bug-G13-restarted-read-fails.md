# G13: a read of a superseded version got 503

**Found by** a model's reading of the read path, and reproduced with fake nodes. It was not seen on real processes.

**Symptom and cause.** A read starts again if its version is freed or has its date corrected, but gave up too early in two cases.

1. Its first attempt took over 5 s, as on busy hard disks. The deadline then allowed no second one.
2. One owner outside the read quorum reported a date correction in the write-back, and another had a full write queue. The second attempt
   chose the same version, which counted as undecodable twice.

**Fix.** A read makes 4 attempts on changing versions whatever the time, each with its own timeout for syncing owners. It asks the owners that reported a higher version first, and their report permits another attempt.

A change of owners was also suspected. By reading, the fence rejects the next attempt, and the read then starts anew under the new map, at least 32 times.

**Tests.** `RestartsIfTheChosenVersionIsFreedDuringASlowAttempt`. The second case and its test ended with the [date corrections](date-rule.md).

**Cost.** On slow owners, the 503 for a lost object comes after two attempts instead of one.
