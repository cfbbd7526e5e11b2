# Format 4: explicit records that format 3 can still carry

## Problem

Fixes had put new meanings into old fields: a register was an upload that cannot exist, the origin of a link was 32 bits of an id,
a quarantined block was a row plus 2^30. Each reader had to know the trick. Versioning, object lock, encryption, replication, a
layout for video and group splits all need fields in the same record. At feature version 3, release 0.3.0 must read all that is sent and stored.

## Options

| Option | Verdict |
|---|---|
| New types and a second encoder, chosen by the feature version | Rejected, not built. The serializer does not know the version, so every sender would convert, and each record would have two encodings |
| Only accessors over the old fields | Rejected. They cannot express the new features, and a revision of format 2 cannot be told from a conditional write |
| Append fields, and pack what format 3 can express as it does | Chosen. `pack_fields` and `unpack_fields` are the only code that knows the packing. One function drops the rest in a store of format 3 |

- The kind is stored only if it differs from the inferred one, so no stored record of a plain or conditional write changes.
- The rare fields are in a `Boxed` part: one pointer in memory and one byte on the wire.
- The id of a linking write still carries its origin, at every feature version. That saves a branch in the writer; it can go with feature version 3.
- A cancelled write stays "its id plus 1" in the acceptance. An older gateway must read it so, and a decoder cannot tell it from an id.
  Two functions in `record/acceptance.h` hide it. The conditional successor's "plus 1" is the order of tags itself.
- A version id is the version's first tag, and not a random number, so one index row serves both the lookup and the order.
- A placed blob names a hash and not a group, because a group id would go stale at a split.
- Group ids are numbered as in linear hashing. An id of prefix and depth would have renumbered every log record and index key.
- All layouts share the sizes of rows and blocks, so the store needs no layout. The streaming reader, the cache and the backfill still
  choose their ranges by `kRowSize`; a contiguous layout has to change those three.

## Cost

Measured on a shared, loaded machine, against 4c48f4f, in three alternating runs. The record is a committed plain object with a 40-byte key.

| | 4c48f4f | Format 4 |
|---|---|---|
| Wire bytes, committed; staged | 199; 100 | 205; 103 |
| Stored bytes | 121 | 121 |
| Bytes in memory | 328 | 368 |
| Serialization, ns | 215 to 222 | 241 to 258 |
| Deserialization, ns | 267 to 306 | 316 to 330 |
| `store_bench store --pieces 60000`, event loop, us per new record | 5.6 to 6.3 | 5.5 to 6.3 |
| The same, per overwrite | 9.9 to 10.4 | 9.8 to 11.0 |
| The same, per read | 6.0 to 6.6 | 6.4 to 6.8 |

## Wrong guesses

- The compact encoding was documented as extensible because a flag past the end is false. But the encoder starts a new flag byte
  for every ninth flag, and release 0.3.0 takes a trailing zero byte for corruption. `code_continuation` writes nothing when it is false.
- The store's unit tests ran at format 1, which no cluster of 0.3.0 uses. With that writer deleted,
  `DeletionsLeaveRoomForCompactionIfTheFileSystemIsBelowTheQuota` failed. It also fails on 4c48f4f at format 3.
- The first comparison of `store_bench` favored format 4 by 1 us, because the baseline still had the instrumentation described below.

## What the fixture of format 3 lacked

It was written 269 commits before the release, by a run without faults. Two fixtures and the pinned monitor logs add the rest.

| Stored by 4c48f4f | Fixture |
|---|---|
| Plain, multipart and conditional objects, revisions, guards, registers, tombstones, an open upload, cold segments, the journal | `format-3.tar.xz` |
| Staged write, deletion and revision, withdrawal, unlinked blob, blob for a download, quarantined block, removed shard, aborted upload, deleted bucket | `format-3-interrupted.tar.xz`, by the released binary |
| Copies by a ballot, a date correction or a checkpoint, retained copies, relocated marks and removals, rows during a rebuild | `stored-samples-3.txt` |
| Monitor commands | `pinned-logs-3.bin`, `pinned-bytes-3.txt` |
| A closed upload whose parts are being removed (key `X`), a suspended quarantine, a partly quarantined blob | None. Only unit tests of the present code write them |

For the samples, 4c48f4f was built with a print in `encode_record` and `add_row`, and with a label at each place that derives a tag.
Its random simulation and eight files of scenarios then gave one sample per shape. The inferred kind equals the writer's label in all of them.

A cluster of `format-3.tar.xz` was also written to by the new binary at feature version 3. Release 0.3.0 then read and audited every
object, with the indexes and after rebuilding them.
