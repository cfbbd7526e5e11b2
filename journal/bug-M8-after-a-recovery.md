# M8: a recovery by the manual left a cluster that failed later

**Found by** two independent model-run tests, of the monitors and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway that had started without monitors gave 503 for good | It knew only the addresses from its start | Without a placement, it reads `added_monitors` again each second |
| The playbook gave new monitors the names of retired ones | It rewrote each `monitor.toml` | It leaves a file with an `id` alone |
| The playbook started a second group | It started every monitor of the inventory, on an empty directory | It starts none that the status lacks, and a monitor founds no group once `added_monitors` is set |
| `--survivor` failed on a read-only disk | Its files were opened for writing, and the log was rewritten | They are only read |

**Tests.** `test_deployment_monitors.py`, and the two `test_recovery_` cases of `test_monitor_history.py`.

**Cost.** A cluster cannot be founded with a file that already lists `added_monitors`. The monitor logs why it waits.
