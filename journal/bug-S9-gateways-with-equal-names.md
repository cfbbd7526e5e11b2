# S9: of two gateways with one name, the leader knew only one

**Found by** an independent model-run test of the operator's tools, by reading. We reproduced it in a unit test only.

**Symptom.** `rotate-secret` and the status could miss a gateway with an old secret or release.

**Cause.** A gateway that listens on all addresses is named by its host name and port, which cloned machines share. Each report replaced the last one of that name.

**Fix.** The leader keeps an entry for each name, version and secret. It hides one that has not reported since another of that name first did, or for 3 s before the other's last report,
because that gateway has restarted. A process id in the report was rejected by reading: each restarted gateway would be listed twice for a minute, and block a rotation meanwhile.

**Test.** `ListsEachSecretOfGatewaysWithOneName` failed before the fix.

**Cost and limit.** A gateway that returns to its earlier release within a minute is listed twice for 3 s. Clones with equal versions and secrets still count as one gateway.
