# O114: the playbook exited 0 with an empty or unreadable inventory

**Found by** a model-run trial of the deployment.

**Cause.** Ansible skips a play whose pattern matches no host.

**Fix.** A first play runs on `localhost` only if the group `dodeca` is empty, and fails. So the summary of a deployment has no further host.

**Test.** `test_playbook_fails_without_a_host`.
