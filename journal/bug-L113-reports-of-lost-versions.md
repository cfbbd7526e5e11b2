# L113: the reports named intact objects as lost, and omitted lost versions

**Found by** three model-run testers, of the operator's tools, of large objects and of the design, on the real programs. The remedy of `OBJECTS_LOST` is a deletion, so a wrong name destroys data.

| Symptom | Cause | Fix |
|---|---|---|
| With 5 nodes declared lost, the audit named 3 of 15 versions | It collected the keys of the heads | It collects the key of each version |
| A lost version from before the versioning was omitted, or named as the intact latest one | Its record has no version id, so it was reported under the object's key | `resolve_reported_key` turns that key into the null version's if the bucket has had versioning. The status does so when it prints, so a name cannot become outdated |
| A lost tail was attributed to the latest version | The name of a tail has no version | The audit goes from each head to its tails, instead of the reverse |
| The audit passed although a listed object had no tail | The same | The same. Owners list heads and tails in every audit, and a lost key fails it |
| The manifest gave a re-encoded object 0 pieces | Its tails were written to groups that had been audited | A tail or object that not all owners have listed is located at the end. A head is read again before it counts as lost |
| After 5 losses in the group of a head, an object with 12 pieces was called lost | Its anchor was undecodable | The anchor's byte is a constant, so an owner of a committed head or pin encodes its block. Counts of pieces leave the anchor out |
| `object locate` exited 0 with 0 pieces for a tail that it had no time to read | It checked the number of answers only for the head | The count is unknown then, and it exits 1 |

A link to a lost version also counted as a second lost object in the status.

A staged head gets no encoded anchor: the absence of that block is what refuses a head whose tails may have been released. A committed one keeps its anchor in use on that owner anyway.

**Tests.** `LostVersionReportTest`, `SpreadTailReportTest` and `test_locate_fails_if_the_owners_of_a_tail_do_not_answer`, which all fail without the fix.

**Cost, counted.** Every audit now receives the records of heads and tails, and keeps one entry for each in memory, as only `--manifest` did. Below feature version 5 it receives all records, because an older node cannot select them.
No message changed. The repair of an anchor reads nothing from other nodes.

**Not changed.** The status lists what single nodes know. It calls a lost tail "tail 0 of a present or former version of" a key, because the tail's owners know neither its version nor whether that has been replaced. A model-run test of this fix had found the shorter name beside an object that was uploaded again. Only the audit finds a tail that has vanished with all 12 owners.
