# O116: `OBJECTS_LOST` vanishes after a change of a lost version (open)

**Found by** a model-run review of the fix of G103, which admitted such changes. It showed in 2 of 2 runs, once with the health "ok", and the alert was back 10 s later.

**Cause,** by reading. The new record waits for the 10 s that confirm any loss. No fix was attempted.

**Test.** The expected failure `AlertOutlastsAChangeOfTheVersion`.
