# O2: the audit named the wrong lost objects

**Found by** an independent model-run test of the operator's tools. A lost part was reported as the intact object of that key, and
with 5 nodes declared lost, no object was named.

**Cause.** The reports dropped the kind of a key. Only an owner that had tried to repair its own piece named a key, and the 7
survivors had nothing to repair.

**Fix.** The audit and the status name the upload and the part, and the JSON has them in `lost_parts`. The audit also examines each key
that has over 4 slots damaged or given up: it asks every holder for the rows, and a key is lost if one row has fewer than 8 slots that
have or may have it. Counting whole verified pieces, as first proposed, would name readable objects whose damage is in different rows.

The status still counts only the losses that the nodes know of, as the manual says.

**Tests.** `AuditLossTest` and `test_lost_part_is_not_reported_as_its_object`.

**Cost.** The audit reads such objects up to three more times, and keeps the damaged keys of the groups in progress in memory.
