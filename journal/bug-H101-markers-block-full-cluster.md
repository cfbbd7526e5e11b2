# H101: delete markers kept a full cluster from removing or listing versions

**Found by** two model-run testers. After about 8,400 markers on file systems of 16 MiB, 0 of 100 removals succeeded. With only the quotas full, one removal got 507, and so did every later listing of its key.

**Cause.** The space classes were the wrong way round. A marker frees nothing and no checkpoint collects it, but its stage counted as a deletion, and could take the whole reserve.
A link ends a removal and replaces a head, but its stage counted as an empty PUT. A listing finishes an interrupted removal, and failed with that link.

**Fix.** A marker is staged like an empty PUT. A link is staged as a deletion.

The first fix left every marker of a suspended bucket a deletion. A model-run reviewer filled the reserve with those of keys that had no null version.
Such a DELETE now takes the reserve only after a refusal, and after a read has shown a null version that it frees.

**Test.** `FullVersionedClusterTest`, with full quotas and with full file systems. Its cases fail without the fix.

**Cost.** On a full cluster, a DELETE without `versionId` and a lifecycle `Expiration` get 507 sooner. Neither would free space.
A file system that release 0.4.0 has already filled with markers gains no room by this.
