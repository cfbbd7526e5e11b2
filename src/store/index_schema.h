#pragma once

// The keys and values of the index; docs/storage-format.md lists them. A value whose is_empty is
// true is not stored.

#include "store/log_format.h"

namespace dodeca::store {

enum class KeyPrefix : char {
  kCheckpoint = 'C',
  kEntry = 'E',
  kGroup = 'G',
  kIncomplete = 'I',
  kObjectKey = 'K',
  kUploadKey = 'M',
  kPartKey = 'P',
  kPartWrite = 'Q',
  kSegment = 'S',
  kSummary = 'T',
  kUnlinked = 'U',
  kGarbageWrite = 'W',
};

struct LogPosition {
  SegmentId segment{1};
  std::uint64_t offset = 0;
};

struct Checkpoint {
  std::uint32_t format_version = kFormatVersion;
  DiskId disk_id{};
  LogPosition position;  // The index reflects exactly the records before it.
  bool is_rebuilding = true;
};

struct SegmentEntry {
  std::uint64_t size = 0;
  std::uint64_t live_bytes = 0;  // An upper bound of the bytes that a compaction would write.
};

// Outlives the shards of its group.
struct GroupEntry {
  std::uint64_t generation = 0;
  std::optional<ShardStatus> shard;
  RecordLocation location;  // Of the latest ShardMutation. The size is 0 if there is none.
};

struct WriteEntry {
  WriteRecord record;
  RecordLocation location;
  std::uint32_t incomplete_blob_count = 0;
  std::optional<Epoch> garbage_epoch;  // Set while the write is in kGarbageWrite.

  StoredWrite to_stored_write() const { return {record, incomplete_blob_count == 0}; }
};

struct BlobLink {
  WriteId write;
  RowIndex row_count = 0;
};

struct BlobEntry {
  ExtentList extents;
  std::vector<BlobLink> links;
  Epoch begin_epoch = 0;
  bool was_released = false;  // Only in an index rebuild, which frees it unless a link follows.
  bool has_discarded_rows = false;

  bool is_unlinked() const { return links.empty() && !extents.empty(); }
};

// The write and the blob that have one id, so that a single-blob write needs one index entry.
struct IdEntry {
  std::optional<WriteEntry> write;
  BlobEntry blob;

  bool is_empty() const { return !write && blob.links.empty() && blob.extents.empty(); }
};

struct KeyVersion {
  Tag tag;
  WriteId id;

  auto operator<=>(const KeyVersion&) const = default;
};

struct ObjectKeyEntry {
  std::vector<KeyVersion> versions;  // Ascending. Only the lowest can be saved.
  bool is_lowest_saved = false;
  std::uint32_t staged_write_count = 0;

  bool is_empty() const { return versions.empty() && staged_write_count == 0; }
};

struct SummaryEntry {
  std::uint64_t hash = 0;
  std::uint64_t write_count = 0;

  bool is_empty() const { return write_count == 0; }
};

struct SetMember {
  bool is_present = false;

  bool is_empty() const { return !is_present; }
};

// The keys in [first, end).
struct KeyRange {
  std::string first;
  std::string end;
};

// Returns the prefix and the 64-bit big-endian `numbers`.
std::string make_key(KeyPrefix prefix, std::initializer_list<std::uint64_t> numbers = {});
KeyRange make_table_range(KeyPrefix prefix);
// For kEntry and kIncomplete.
std::string make_id_key(KeyPrefix prefix, GroupId group, const WriteId& id);
// Returns the keys of `group` from `first_id` to the end of the group.
KeyRange make_id_range(KeyPrefix prefix, GroupId group, const WriteId& first_id);
// For kUnlinked and kGarbageWrite.
std::string make_garbage_key(KeyPrefix prefix, GroupId group, Epoch epoch, const WriteId& id);
// The writes of one upload's parts, in any state, are adjacent.
std::string make_part_write_key(GroupId group, const UploadId& upload, const WriteId& id);
std::string make_summary_key(GroupId group, const SummaryRange& range);
// Sorts by kind, bucket, index name and group.
std::string make_object_key(const ObjectKey& key, GroupId group);
// Returns the keys of one kind and bucket from `first_index_name` to the end of the bucket.
KeyRange make_object_key_range(BucketId bucket, KeyKind kind, std::string_view first_index_name);

// Each returns a zero for the part that a truncated key lacks.
GroupId parse_leading_group(std::string_view key);
std::uint64_t parse_trailing_number(std::string_view key);
WriteId parse_trailing_id(std::string_view key);

}  // namespace dodeca::store
