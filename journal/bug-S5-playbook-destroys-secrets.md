# S5: a playbook run destroyed secrets

**Found by** an independent model-run test of the operator's tools. A run put an expired certificate back on the gateways, and
another replaced the LUKS key on every machine.

**Cause.** The role copied its files in every run, and a gateway loaded any well-formed certificate.

**Fix.** The role copies a key or certificate only to a machine that lacks it. Failing on a difference would have blocked the next
rack after each documented renewal. The same mistake applied to `cluster.secret` from an outdated admin directory: a difference now fails
the run. At first the role only checked that the cluster accepts the file, which also holds for one that is a rotation step behind. A daemon keeps a valid certificate while the files have an expired or future one, and loads
a future one when it becomes valid. The manual's commands no longer overwrite a key.

**Tests.** `test_role_deploys_a_cluster_and_adds_a_rack` and `ServerCertificateTest.ValidCertificateIsNotReplacedByAnExpiredOrFutureOne`.

**Cost.** The playbook cannot distribute a renewed certificate.
