# O12: the audit printed a traceback for a missing directory

**Found by** a model-made run of `./dev audit --directory DIRECTORY` with a directory that did not exist.

**Cause.** `tempfile.mkdtemp` raised `FileNotFoundError`, and only `AuditError` becomes a message. Nothing was lost.

**Fix.** The audit checks the option before it starts anything, and exits 1 with one line. The benchmarks already did that.

**Test.** `test_missing_directory_is_reported`, which failed before the fix. **Cost.** None.

An independent model-run test found the same mistake in `audit check` with a missing `--record`. It now prints one line too (`test_missing_record_is_reported`).
