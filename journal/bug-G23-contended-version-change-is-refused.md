# G23: a change of one version of a contended key is refused without a fault

**Found by** a model-run test on real processes: about 90 of 3,800 writes of hot versioned keys got 503, all of them tag changes or removals of a version.

**Cause.** `KeyHistoryTable` has one entry for a name and all its versions. So a change of one version waits for the writes of the others, and after 250 ms, it is refused because of a later one that it cannot undo.
[M37](bug-M37-contended-write-is-refused.md) is the same refusal where the later write could be undone.

**Fixed later** by [tickets](tickets.md). The earlier attempt: An entry per version is not enough. The removal of the null version needs the name's history ([L44](bug-L44-removal-of-the-null-version.md)), and so does a tag change without a version id, which can find a later version.
The query would have to say that the client has named a numbered version.

**Test.** `VersionScenarioTest.RefusesNoChangeOfAVersionBesideWritesOfOthers` is the expected failure.
