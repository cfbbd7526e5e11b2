# O102: commands that have no effect, leave no event or cannot be repeated

**Open. Found by** model-run testers of the operator's tools and of large objects, on 0.4.0.

| How it shows | Suspected cause |
|---|---|
| `cluster upgrade` exits 0 without upgrading while the leader runs the previous release | The request has no target version, and the command passes the leader's reply on |
| `bucket restore` and `monitor recover` leave no event | The restore tells the monitors nothing, and the recovery keeps only the backup's events |
| A repeated `key import --expires` exits 1, and advises revoking the key | Each run computes a new expiry time, which the leader compares exactly |
| A raised `reencode_bytes_per_second` does not reach a waiting re-encoding | The rate is set only before `acquire_bytes` |

**Test.** `test_import_with_an_expiry_can_be_repeated` is an expected failure. The other three have none.
