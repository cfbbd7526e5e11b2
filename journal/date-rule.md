# One rule for dates

## Problem

One date both described a version and ordered it. A conditional write sorts directly after its base, so a PUT that began earlier can supersede
it. To keep `If-Modified-Since` right, we lowered the conditional write's date ([L36](bug-L36-backdated-conditional-write.md): false 304) or
raised the PUT's afterwards ([L34](bug-L34-late-commit-corrects-a-date.md): false 412). Every limit between the two traded one bug for the other.
That took a table of pending writes, repeated stages, a marker, correction records, their prediction and a restart of reads.

A model-made review proposed a fixed date and a hidden second one, which may rise. It left open where that is stored.

## Options

All but the chosen one are judged by reading.

| Where the hidden date rises | Outcome |
|---|---|
| In a correction record, as before | Replication and caches work unchanged. But the node derives it outside the log's order, so the table of running commits, the second check, the restart of reads and the prediction all stay |
| Only in the "saved" notice, from the commit's replies | No new mutation. A lower write that commits later is not covered, and a checkpoint frees the evidence of an unsaved version |
| In a register key | A checkpoint collects it |
| In place, outside the summary hash | A new owner copies the record from any source, so replacements can lose the date |
| In place, in the mutation that stores either version, and in the hash | Chosen. It is atomic and replayable, and needs no sync or record of its own. A zero adds nothing to the hash, so stored hashes stay valid |

| Cached reads | Outcome |
|---|---|
| Each validation returns the dates | Every cached GET would decode a record on 6 owners |
| A request whose condition is a date bypasses the cache | Chosen. An ETag condition takes precedence, so a cache that sends both headers is not affected |

| Feature version 3 | Outcome |
|---|---|
| Only the marker | A false 304 if the lower version has a later second |
| Advance the date in place | No tag changes, so caches would keep another date for good |
| Keep the corrections until the upgrade | Both mechanisms would stay |
| The marker, and a metadata entry for a later second | Chosen. Release 0.3.0 keeps the entry and does not show it. These forms are not hashed, so a date that some owners have missed at version 3 is not pulled |

## Checks

The tests of U4, L34 and L36 stay, with the same schedules, and now run at feature versions 3 and 4. The random runs check every pair of reads of a key; before, only
isolated PUTs. 100 seeds evaluated 7,389 conditions that needed the hidden date. With one part removed (`tools/remove_rules.py`):

| Without | Fails |
|---|---|
| The predecessor's date | 7 of 32 seeds |
| The raise of an arriving version | 0 of 32 seeds, and 4 scenarios |
| The raise of the stored highest version | 0 of 32 seeds, and 4 scenarios |
| Keeping a raised date at the notice | 8 of 32 seeds |
| The reader's merge; the cache bypass; the pull | 2, 2 and 1 scenarios |
| The forms of format 3 | 8 of 32 seeds |

`test_dates.py` pauses a gateway three times for 2.5 s beside conditional writes on 8 keys. One run each, on real processes:

| Gateways | Nodes | Result |
|---|---|---|
| 0.3.0 | 0.3.0 | A backdated write |
| New | 0.3.0, half new or new, at version 3; new at version 4 | Passes. Dates and the answers to them were unchanged after each replacement of the gateways, a downgrade and the upgrade |
| 0.3.0 | New | A false 304 |

The last row changed the runbook: gateways are now upgraded first. An old gateway relies on the backdating and the corrections, which no new node offers.
Showing it a corrected date would give one version two dates. A node of 0.3.0 still corrects dates, so L34 ends when the last one is replaced.

## Wrong guesses

- We meant to delete the stage's proposal too. It also puts a write above a stalled one, which [abandoned writes](abandoned-writes.md) need.
- Reading the clock when the tag is chosen would date a slow PUT later. But the tag must bound the date, and a stalled write must not get a higher tag.
- The first checker compared fractions of a second, which no client sees, and failed 7 of 100 seeds.
- A delayed write that counts as overwritten stores no version, so no owner covers its date, which a copy returns. That gave a false 304, and it now returns
  a date before that of the object.

## Cost

The commit of an overwrite decodes the previous record, and no longer looks up the key a second time. A listing of summaries decodes each record. We have not measured either.
A slow PUT can show an earlier date than the write that it replaces, which a sync by dates can miss.

## Multipart uploads

Amazon's user guide (object metadata, read as quoted by three other projects) dates a multipart object by the initiation of its upload. We keep the completion. With the
initiation, an upload of an hour would appear an hour in the past: a sync by dates misses it, and a condition with the client's own time gets a false 304, which is L36 again. The
rule "not before the predecessor" would also override it often. We found reports of surprise at S3's behavior, and one program, lakeFS (issue 8303), that
needs to know the date; the fix proposed there reads it from the object, which works with either.

### The sync that the completion's date breaks (L115)

A model-run tester showed the opposite loss. A file is replaced by one of the same size during its multipart upload, so the object is newer than the file, and `aws s3 sync` never uploads it.
We compared both dates again, by reading. Here an upload is created at t0 and completed at t1, which can be days later:

| Use of the date | With t1 | With t0 |
|---|---|---|
| Sync from a file that changes between t0 and t1 | Missed | Right |
| Sync to another bucket that ran between t0 and t1 | Right | Missed for good: the stale copy is newer |
| Default retention of N days | Right | It has ended at the completion of an upload that took N days |
| `NoncurrentDays` N | Right | Such a completion lets the next pass remove the version that it has just replaced |
| `bucket restore --to` a time between t0 and t1 | Right | It restores a version that did not exist then |

t0 trades one missed sync for another, and brings back the losses of [L116](bug-L116-one-clock-dates-objects.md). A second hidden date could repair the last three rows, but not the second. So the completion stays.
The source of the missed file still exists, and a client that stores the file's time, as rclone does, is right with both.

## Two versions of one second (L104)

`If-Unmodified-Since` with a version's own date passes although an earlier version has the same second. No fix is possible with a bounded error of the dates. A key can have any number of versions in N seconds,
and only N dates, so two versions share one. Their clients then send the same bytes, and need opposite answers. A 412 for both would refuse the client of the present version until the key's next write,
where S3 lets both pass. One write per second and key would separate them, but would limit every key to that rate. The limit stays, and `If-Match` has none.

The other case of L104, a false 304 after the collection of a tombstone, needed a clock that was ahead. The [owners' clock](cluster-time.md) ends it.
