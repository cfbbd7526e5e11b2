# O101: `monitor recover` refused a backup of over 16 MiB

**Found by** a model-run tester of the operator's tools. With 7 MiB of lifecycle rules and 1,500 keys, `monitor backup` wrote 17 MB, and the recovery exited 1.

**Cause.** The backup was read with the function for config files, and so with their limit.

**Fix.** The limit follows that of the message in which `monitor backup` gets the state, with a factor of 2 for the encryption. No other file that grows with the cluster is read with that function.

**Test.** Filling a real catalog takes two minutes, so `test_recovery_from_a_backup_that_predates_a_bucket_and_a_rebalance` only checks that a file of 65 MiB is judged by its content. The tester's script recovers from the 17 MB.

**Cost.** None.
