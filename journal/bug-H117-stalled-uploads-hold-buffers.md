# H117: uploads to hung disks hold the buffers of their client's other uploads

**Open. Found by** a model-run test of [U11](bug-U11-timeout-on-briefly-down-owner.md): with three hung disks, the running uploads to their groups waited for 76 s, and most large PUTs to healthy groups got `SlowDown`.

**Cause.** An upload keeps its buffer until it fails, and the pool knows no placement groups. [The shares](shares-of-the-buffers.md) now leave other clients one upload per thread, but not the same client. We did not repeat the run on processes.

| Not built | Why |
|---|---|
| A share per group | Three disks have many groups in common, and each would get its first buffer |
| One share for all groups with three stalled owners | It needs about 1 s to know them, in which a busy thread can fill its pool. It would still help, and is the next thing to try |
| Fail a stalled upload while another waits | A stall of all disks for 8 s must fail none |

**Test.** `StalledUploadLeavesBuffersToTheOtherUploadsOfItsClient` is an expected failure. It stalls a commit in the gateway's unit tests, which have no groups.
