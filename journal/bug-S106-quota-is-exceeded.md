# S106: copies and completions passed a quota, and writes that added nothing were refused

**Found by** independent model-run tests of common workflows and of versions, and a model-run review of the design.

| Symptom | Cause | Fix |
|---|---|---|
| Copies stored 960 MiB under a quota of 1 MiB | The service admitted a write by its header, and a copy, a form and a chunked upload state no size | The operation reserves its size when it knows it. An upload does so again before its commit |
| 12 uploads became 12 objects under a limit of 2 | A completion was never checked | It needs a free object. A repeated one still succeeds |
| An overwrite, a part or a change of metadata was refused at the quota | Every write counted as a new object | A write that does not fit reads the record that it replaces, and counts only the difference |
| An unchanged tag set doubled the usage | The head kept the original record, and the revision counted too | Any revision makes the head a link |

**The overshoot.** With the right size, linked copies could still add any amount in the 4 s that a report may be old. [The first design](usage-and-quotas.md)
rejected counting a thread's own recent writes, because it would refuse writes that fit. A thread now counts them, but only to decide whether to *wait*: a write
that fits the report, and not the report plus those writes, waits for a report that includes them. Only a report refuses. One thread so fills a quota exactly,
and each further thread can add at most the free part once more. An exact bound for the cluster needs a reservation at the leader for each write, and was rejected by reasoning.

**Tests.** `quota_test.cc`, and `test_usage_counts_each_version_once`. `test_quotas_refuse_uploads_and_allow_deletions` expected the refusal of an overwrite, and now uses a new key.

**Cost.** Nothing without a quota. Near one, a write takes one more read, an upload two, and may wait for up to 3.5 s. A client that deletes and writes
near a quota gets its free part about once per 2.5 s and thread (calculated). A revision without an effect takes the round of a link.

**While the usage was unknown,** a failed request for a report still ended the thread's count of its own writes, so it could add the free part again every 2 s. We found that by reading.
The writes now count until a report arrives, and `WritesFillTheQuotaOnlyOnceWhileTheUsageIsUnknown` fails without that. A thread that has written the free part meanwhile answers `SlowDown`, even if objects were deleted.

**A fault of the first fix.** A second tester found that overwrites starved a new key in a nearly empty bucket: `put-object` of 24 MiB failed in 2 of 2 runs. An overwrite that fitted reserved its whole size without reading its key, and so took whatever a report freed.
While a write waits, the others now read their key and reserve only what they add. `QuotaTest.OverwritesDoNotStarveANewKey` fails without that.
