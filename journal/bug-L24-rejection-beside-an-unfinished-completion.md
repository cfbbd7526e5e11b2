# L24: a repeated completion got 412 although it had taken effect

**Found by** a model's reading of the fix of [L3](bug-L3-repeated-completion.md). After gateway kills, 22 repetitions got another answer than `NoSuchUpload` in three runs, and none with the fix.

**Symptom.** A gateway died after it had committed the object, a PUT replaced that, and the repetition got 412 or `InvalidPart`. These say
that the upload is still open. The simulator showed two more cases, with a proposal that only one owner had: the upload closed by itself after a 412,
and the object appeared after a successful abort.

**Cause.** A rejection relied on the upload's open record, and never read the acceptance. An abort read it from only 8 owners.

**Fix.** A rejection first finishes the upload's completion, and reads the upload again. That step, which aborts share, also reads the promise.
If its ballot has no acceptance, it runs a new ballot, which supersedes a proposal that the read has missed.

The first version would have made an abort fail on full owners, which refuse the new register. An abort now continues after that error, so
there a failed completion can still take effect after it, as a concurrent one can.

**Tests.** `InterruptedCompletionTest` and `AbortTest`.

**Cost.** About five reads per rejected completion, and one per abort. After a failed ballot, two durable rounds once, for which a rejection needs 10 owners.
