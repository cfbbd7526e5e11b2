# G21: a failed completion kept the space of its repetition's deleted object

**Found by** an independent model-run check of request histories, in 4 of 4 runs.

**Symptom.** A completion failed with 3 nodes down. Its repetition succeeded, and the object was deleted. All its pieces stayed live.

**Cause.** The stage of the first completion linked the parts until a checkpoint.

| Option | Outcome |
|---|---|
| Withdraw every failed completion | By reading: a key without a record takes no withdrawal, and a gateway that dies sends none |
| Name the upload in the write id, as [G20](bug-G20-interrupted-revision-keeps-space.md) names a base | Chosen |

**Fix.** A committed completion with such an id was chosen, so no other one of its upload takes effect. Its removal removes their stages.
The first version also removed stages with other parts. The random simulation showed that this read the index in the event loop.

**Tests.** `DeletionFreesThePiecesAfterAFailedCompletionAndItsRepetition` and `ObsoleteStagesTest`.
`DeletionLeavesNoStageAfterACrashAtAnyStepAndARepetition` cannot require 0 bytes at once: 3 of its crashes lose the notices of the parts, which wait for a checkpoint as documented.
It first checked only the stages of one owner. After a model-made review it checks all 12, that only parts keep space, and that a checkpoint frees it. It fails without the fix.

**Cost.** That of G20.

**Limits.** Those of G20. By reading, the stage also waits for a checkpoint if it has other parts than the object, or if the upload is aborted: a concurrent completion may succeed after an abort.
The simulator confirmed the abort. The [ballot of an owner](bug-G20-interrupted-revision-keeps-space.md#a-ballot-ends-every-old-linking-stage) now ends both cases.
