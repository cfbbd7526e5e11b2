# L135: a truncated journal covers nothing (open)

**Found** by a model-run review of the mapped journal. It also shows without the mapping.

**Symptom.** Another program truncates `log.journal` of a running node to 0 bytes, and that node then loses power. It lacks its last acknowledged pieces until it has fetched them again.
With 4 other nodes down, 2 of 1,473 objects were unreadable; without the truncation, none of 1,407.

**Cause,** by reading. Later entries extend the file again, but its header page stays zero, so the next start restores nothing. A deleted journal is detected, and a truncated one is not.

**Fix left to try.** Disable the ring when the file is shorter than its size, as after its deletion. There is no test yet.
