# O102: commands that had no effect, left no event or could not be repeated

**Found by** model-run testers of the operator's tools and of large objects, on 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `cluster upgrade` exited 0 without upgrading while the leader ran the previous release | The request has no target version | The command compares the resulting map with its own latest version | `test_upgrade_under_load_with_one_downgrade` |
| `bucket restore` left no event | It told the monitors nothing | It commits `BUCKET_RESTORE_STARTED` before its first write | `test_restore_undoes_a_mistaken_sync` |
| `monitor recover` showed the backup's events as the whole history | It added none | `MONITORS_RECOVERED` names the map version after which events are missing | `test_monitors.py` |
| A repeated `key import --expires` exited 1, and advised revoking the key | Each run computed a new expiry time | The command sends the stored time if the key has not expired and has that lifetime | `test_import_with_an_expiry_can_be_repeated` |
| A raised `reencode_bytes_per_second` did not reach a waiting re-encoding | The rate was set only before the wait | It follows each map during the wait | `test_raised_rate_reaches_a_waiting_reencoding` |

The stored lifetime is the difference of two clocks, so it matches within a tenth and at most a minute. An exact comparison would need a new field in every key.

**Cost.** A restore makes one more commit, with a command of feature version 5. Before `cluster upgrade` it leaves no event.

**Unchanged.** A recovery loses the `DISK_REPLACED` events since its backup, and with them the 30 days in which a repeated `node replace-disk` begins no swap. That swap is needless, and has the usual safety checks.
