# L135: a truncated or renamed journal covered nothing

**Found** by a model-run review of the mapped journal. It also showed without the mapping.

**Symptom.** Another program truncated `log.journal` of a running node to 0 bytes, and that node then lost power. It lacked its last acknowledged pieces until it had fetched them again.
With 4 other nodes down, 2 of 1,473 objects were unreadable; without the truncation, none of 1,407.

**Cause.** Later entries extended the file again, but its header page stayed zero, so the next start restored nothing. Only a deleted journal was detected: a renamed one still has a link, and lost
its entries in the same way. By reading, an append also hid the truncation of the active segment, of `map.journal` and of a monitor's `raft.log`.

**Fix.** One rule for all files: an open file knows the size that it has had, and refuses writes, syncs and truncations while it is shorter.

| File | After a truncation |
|---|---|
| `log.journal`, also after a rename | The batch, or the next heartbeat, syncs the segments. The ring is unused until the next start |
| The active segment | The store stops. Its next start finds the short file, and the node fetches the lost blocks |
| `identity` | The store stops, as after its removal |
| `map.journal` | The append fails, and the next write replaces the file (by reading) |
| `raft.log` | The write fails like any other (by reading) |

The first idea was to compare the journal's size after each entry. That misses an entry in the ring's last page, which restores the size, so a write that reaches the end checks first.

**Tests.** The cases `truncated` and `renamed` of `test_acknowledged_pieces_survive_the_loss_of_the_disk_cache` failed without the fix.
`FileThatAnotherProgramHasTruncatedRefusesChanges` and `TruncationOfTheActiveSegmentStopsTheStoreUntilItsNextStart` cover the rule.

**Cost.** One `fstat` per append and per open, and one `stat` per journaled batch. Not measured.

**Not detected.** Bytes that another program overwrites in place are corruption, which only the checksums find. So is a truncation in the microseconds between the check and the append.
