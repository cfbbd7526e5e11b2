# Feature versions

## Problem

Release 0.1 was out, and the next changes alter messages, monitor commands and disk formats. By reading, it had no safe way
to do that: a monitor skipped a log entry that it could not decode, validated settings with the table of its own binary
while it applied the log, and nothing compared the replicas. The simulator and the audit missed this because each of their
runs used one binary.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a new cluster gets version 2 | Every batch carries an initial version, which applies only at the founding epoch | A default of 2 in the state: the replay of an old log would raise it. A command that the leader sends for an empty map: an old monitor would skip it |
| Who knows the versions | The leader asks each process when the command runs | Heartbeats: they omit monitors, and a recorded version outlives a downgrade. The gateway registry: an idle gateway sends no report. The servers' open connections show it, because it always polls the map |
| Nodes that are down | They block, unless they are out | Blocking on out nodes too: with 240 disks, one is often dead for days. It is refused if it returns |
| Old processes afterwards | The wire version equals the feature version, and servers check it per request and per response | Closing old connections: the old client's error would be a reset. A check at admission only: a running long poll would deliver the raised map to an old gateway |
| A monitor that is downgraded between the check and the commit | Monitors mark their directories before the command is proposed | Marking after the commit only: the old binary would skip the entry, and could lead |
| The mark | The format version of the identity files, which 0.1 reads before it writes anything | The `owner` file or the map archive: 0.1 reads them after it has opened and replayed the store |
| Comparing states | Each monitor asks the voters, and exits only if a majority agree on another hash | A hash in the log: one wrong leader would stop every follower, at every replay |
| Settings | The leader validates. Entries without its flag follow a frozen copy of the rules of 0.1 | No validation at all: logs of 0.1 contain invalid settings that were rejected on apply |

The hash omits events and usage. Releases record them differently at version 1, and they decide nothing in the state machine.

## Checks

`tests/cluster/test_upgrade.py` builds commit e51a7f6, and moves a cluster to the new binary, back, and forward again, rack by
rack under recorded load. Its first run had 29,547 operations and no failed request. Every fourth simulation seed starts at
version 1 and tries to raise it during the faults. Directed scenarios cover paused old gateways and a divergent monitor.

The pinned bytes of version 1 were generated from the headers of release 0.1. Comparing whole encodings would fail for
each appended field, and a sample that is filled by position would miss two swapped fields of one type. The samples
therefore set the fields of their version by name, and the pinned bytes must decode to them.

The added messages changed the schedules of the simulator, and a collection test then found no checkpoint. Its workload had
overwritten every tombstone within two horizons, so it had passed by chance. It now deletes a key that stays deleted.

## What an old peer ignores

We compared the fields of every serialized type with those of e51a7f6. Most new ones are hints, or are sent only at version 2.
Two requests of a new command meant less to a leader of 0.1.0 than the manual says:

- It has no `is_process_only`, and never counts the monitor on a selected node's machine.
- It admits a request by `--min-pieces 11`, but repeats a failed barrier with 10 owners, and grants it.

Refusing `--min-pieces 11` below version 2 would have refused the default roll, which performs the upgrade. The command therefore
counts the monitors itself before the request, and the pieces after the grant, and releases a lease that leaves too few.

A node took its lowest wire version from the format of its store. A fast directory always has format 2, so such a node refused
old peers in a cluster of version 1. Only the map decides now; a node serves nothing before it has one.

Fourteen types had gained fields that no sample set, because appending one passed the test. It now counts the fields. The upgrade
test was skipped without the Git history, and now fails unless `DODECA_TEST_SKIP_UPGRADE` is set.

## The four record framings stay

The segment, the write journal, the Raft log and the small files each frame their records differently. All four are
released formats that must always open, so a common framing would add a fifth reader and remove none.
