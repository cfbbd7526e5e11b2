#pragma once

// The keys and values of the index; docs/storage-format.md lists them. A value whose is_empty is
// true is not stored. get_heap_size estimates the memory that a value owns.

#include <boost/endian/conversion.hpp>

#include "record/supersession.h"
#include "store/log/log_format.h"

namespace dodeca::store {

enum class KeyPrefix : char {
  kUsage = 'B',
  kHeader = 'C',
  kStagedExpiry = 'D',
  kEntry = 'E',
  kGroup = 'G',
  kIncomplete = 'I',
  kObjectKey = 'K',
  kLink = 'L',
  kUploadKey = 'M',
  kPartKey = 'P',
  kPartWrite = 'Q',
  kStagedTicket = 'R',
  kSegment = 'S',
  kSummary = 'T',
  kUnlinked = 'U',
  kVersionKey = 'V',
  kGarbageWrite = 'W',
  kClosedUpload = 'X',
};

struct LogPosition {
  SegmentId segment{1};
  std::uint64_t offset = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Rows that are stored under their true numbers only until the next start quarantines them again.
struct SuspendedQuarantine {
  GroupId group{};
  BlobId blob;
  Extent extent;
};

struct IndexHeader {
  std::uint32_t format_version = kFormatVersion;  // No row has a later one.
  DiskId disk_id{};
  LogPosition position;  // The index reflects exactly the records before it.
  bool is_rebuilding = true;
  std::uint64_t max_entry_timestamp_us = 0;  // No kEntry key of the index has a later id.
  bool is_migrated = false;                  // No row has format version 1.
  std::string migration_cursor;              // Nor has any kEntry row below this key.
  std::uint64_t flush_count = 0;             // See flush_marker.h. Release 0.2.0 resets it to 0.
  // See QuarantineRechecker::suspend_quarantines. Release 0.2.0 clears it.
  std::vector<SuspendedQuarantine> suspended_quarantines;
  // From format version 4, the kUsage rows cover all writes, or else the kEntry keys below the
  // cursor.
  bool is_usage_counted = false;
  std::string usage_cursor;
};

struct SegmentEntry {
  std::uint64_t size = 0;
  std::uint64_t live_bytes = 0;  // An upper bound of the bytes that a compaction would write.
  // The file has lost bytes. Each start compacts it until no live bytes remain.
  bool is_damaged = false;
};

// Outlives the shards of its group.
struct GroupEntry {
  std::uint64_t generation = 0;
  std::optional<ShardStatus> shard;
  RecordLocation location;  // Of the latest ShardMutation. The size is 0 if there is none.
};

struct WriteEntry {
  // By encode_write_record: one allocation, where a decoded WriteRecord has five or more. The next
  // three repeat its fields.
  std::string encoded_record;
  Epoch begin_epoch = 0;
  WriteState state = WriteState::kStaged;
  bool is_tombstone = false;
  std::uint32_t incomplete_blob_count = 0;
  RecordLocation location;
  std::optional<Epoch> garbage_epoch;  // Set while the write is in kGarbageWrite.

  void set_record(const WriteRecord& record);
};

struct BlobLink {
  WriteId write;
  RowIndex row_count = 0;
};

struct BlobEntry {
  ExtentList extents;
  boost::container::small_vector<BlobLink, 1> links;
  Epoch begin_epoch = 0;
  bool was_released = false;  // Only in an index rebuild, which frees it unless a link follows.
  bool has_discarded_rows = false;
  std::optional<PlacementHash> placement_hash;  // Only until a write links it; see UnlinkedBlob.
  std::uint64_t link_row_count = 0;             // The links besides `links`; see blob_links.h.

  std::uint64_t get_link_count() const { return links.size() + link_row_count; }
  bool is_linked() const { return get_link_count() > 0; }
  bool has_quarantined_rows() const { return !extents.empty() && extents.back().is_quarantined; }
  bool is_unlinked() const { return !is_linked() && !extents.empty(); }
  // Returns the mutation of a relocation of its blocks.
  BlocksMutation make_mutation(const BlobId& id) const {
    return {id, begin_epoch, is_linked(), placement_hash};
  }
};

// The write and the blob that have one id, so that a single-blob write needs one index entry.
struct IdEntry {
  std::optional<WriteEntry> write;
  BlobEntry blob;

  bool is_empty() const { return !write && !blob.is_linked() && blob.extents.empty(); }
  std::size_t get_heap_size() const;
};

struct ObjectKeyEntry {
  // Ascending. Only the lowest can be saved.
  boost::container::small_vector<KeyVersion, 1> versions;
  bool is_lowest_saved = false;
  std::uint64_t staged_write_count = 0;
  // What a listing shows of the highest version; see row_format.h. They are unset in a row of
  // format version 1, and after the removal of a highest version that has left others.
  bool is_highest_tombstone = false;
  boost::container::small_vector<char, 32> highest_attributes;
  // Of a kObject key that has had a versioned record. Its unversioned ones are then also entered
  // under the key of the null version.
  bool has_history = false;

  KeyVersions get_versions() const { return {{versions.data(), versions.size()}, is_lowest_saved}; }
  // Such an entry is stored under the result of toggle_hidden_key, so that listings do not pass it.
  bool is_hidden(std::string_view key) const;
  bool is_empty() const { return versions.empty() && staged_write_count == 0; }
  std::size_t get_heap_size() const;
};

struct SummaryEntry {
  std::uint64_t hash = 0;
  std::uint64_t write_count = 0;

  SummaryEntry& operator+=(const SummaryEntry& delta) {
    hash += delta.hash;
    write_count += delta.write_count;
    return *this;
  }
  bool is_empty() const { return write_count == 0; }
  static std::size_t get_heap_size() { return 0; }
};

// A prefix and up to 6 big-endian 64-bit numbers.
class NumericKey {
 public:
  template <std::convertible_to<std::uint64_t>... Numbers>
    requires(sizeof...(Numbers) <= 6)
  explicit NumericKey(KeyPrefix prefix, Numbers... numbers) {
    bytes_[0] = to_integer(prefix);
    (append_number(numbers), ...);
  }

  operator std::string_view() const {  // NOLINT(google-explicit-constructor)
    return {reinterpret_cast<const char*>(bytes_.data()), size_};
  }

 private:
  void append_number(std::uint64_t number) {
    boost::endian::store_big_u64(&bytes_[size_], number);
    size_ += sizeof(number);
  }

  std::uint8_t size_ = 1;
  std::array<unsigned char, 1 + 6 * sizeof(std::uint64_t)> bytes_{};
};

// The keys in [first, end).
struct KeyRange {
  KeyRange(std::string_view first_key, std::string_view end_key) : first(first_key), end(end_key) {}

  std::string first;
  std::string end;
};

// Returns the lowest key above `key`.
std::string get_next_key(std::string_view key);
KeyRange make_table_range(KeyPrefix prefix);
// For kEntry, kIncomplete and kStagedExpiry.
inline NumericKey make_id_key(KeyPrefix prefix, GroupId group, const WriteId& id) {
  return NumericKey(prefix, to_integer(group), id.timestamp_us, id.random);
}
// Returns the keys of `group` from `first_id` to the end of the group.
KeyRange make_id_range(KeyPrefix prefix, GroupId group, const WriteId& first_id);
// For kUnlinked and kGarbageWrite.
NumericKey make_garbage_key(KeyPrefix prefix, GroupId group, Epoch epoch, const WriteId& id);
// The writes of one upload's parts, in any state, are adjacent.
NumericKey make_part_write_key(GroupId group, const UploadId& upload, const WriteId& id);
NumericKey make_closed_upload_key(GroupId group, const UploadId& upload);
NumericKey make_summary_key(GroupId group, const SummaryRange& range);
// Sorts by kind, bucket, index name and group.
std::string make_object_key(const ObjectKey& key, GroupId group);
// Returns the keys of one kind and bucket from `first_index_name` to the end of the bucket.
KeyRange make_object_key_range(BucketId bucket, KeyKind kind, std::string_view first_index_name);
// Converts between a result of the previous two and the key of a hidden entry, in both directions.
std::string toggle_hidden_key(std::string_view key);
// Returns the index name within a result of make_object_key.
std::string parse_object_key_name(std::string_view key);

// Each returns a zero for the part that a truncated key lacks.
GroupId parse_leading_group(std::string_view key);
std::uint64_t parse_trailing_number(std::string_view key);
WriteId parse_trailing_id(std::string_view key);
Epoch parse_garbage_epoch(std::string_view key);
UploadId parse_closed_upload(std::string_view key);

}  // namespace dodeca::store
