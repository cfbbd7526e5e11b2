# T7: the hard-disk model did not delay small syncs

**Found by** a model-made review of the benchmarks.

**Cause.** On ext4 without a journal, a node makes a small write durable with a direct write and a sync of the file system's top directory, which only flushes the
device. The model delays syncs by their path, and that directory belongs to no node.

**Fix.** The model charges such a sync to the file that the same thread has written last.

**Test.** `test_disk_model.py`. Its 50 writes took 10 ms before, and take 426 ms now.

**Effect on the figures.** With a fast directory, the journal is on the modelled flash, whose syncs have no delay. Both rows of `hard-disks` in `docs/performance.md` have one.
Only runs with `--cold-percent 100` on such a file system had writes that were too fast.
