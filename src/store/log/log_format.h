#pragma once

// The encoding of the identity file and of the segment files; docs/storage-format.md specifies it.

#include <variant>

#include "store/log/extent.h"
#include "store/store.h"

namespace dodeca::store {

inline constexpr std::uint32_t kFormatVersion = 1;
// The lowest format that a store writes. Its directory is marked with it before the first write.
inline constexpr FeatureVersion kMinWrittenFormatVersion = kFeatureVersion2;
inline constexpr std::size_t kFileHeaderSize = 40;
inline constexpr std::size_t kMaxMetadataSize = 16 << 20;
inline constexpr std::uint64_t kMaxRecordSize = 24 << 20;  // With its blocks.
// A batch ends with the record that reaches this size.
inline constexpr std::uint64_t kMaxBatchBytes = 8 << 20;
inline constexpr const char* kIdentityFileName = "identity";

struct FileHeader {
  DiskIdentity identity;
  SegmentId segment{};  // 0 in the identity file.
};

Buffer encode_file_header(const FileHeader& header, std::uint32_t version = kFormatVersion);
// Returns kCorruption for a damaged header, and kFailedPrecondition for a later format version.
Result<FileHeader> decode_file_header(std::string_view bytes,
                                      std::uint32_t max_version = kFormatVersion);
// Requires: decode_file_header has accepted `bytes`.
std::uint32_t get_file_header_version(std::string_view bytes);

struct WriteMutation {
  WriteRecord write;
};

struct BlocksMutation {
  BlobId blob;
  Epoch begin_epoch = 0;
  bool requires_link = false;
  std::optional<PlacementHash> placement_hash;  // See UnlinkedBlob.
  BlobPurpose purpose = BlobPurpose::kWrite;
  // A compaction's copy of a retained blob, which the index ignores.
  bool is_retained_copy = false;

  // The conversions of common/serialization.h. Every format stores the last two in begin_epoch.
  bool needs_packing() const { return purpose != BlobPurpose::kWrite || is_retained_copy; }
  BlocksMutation pack_fields() const;
  void unpack_fields();
};

struct ShardMutation {
  std::optional<ShardMarks> marks;  // Empty for a removal, which only advances the generation.
};

struct LogRecord {
  ShardId shard;
  // The number of shards of the group that this disk has removed. A record with a higher generation
  // removes the present shard, so a removal stays effective in whatever order records are replayed.
  std::uint64_t generation = 0;
  bool is_relocation = false;  // A copy made by compaction, which must not revive anything.
  std::variant<WriteMutation, BlocksMutation, ShardMutation> mutation;
  std::vector<RowRun> runs;  // The blocks that follow the metadata.

  // Returns the id of the write or blob, or null for a ShardMutation.
  const WriteId* find_id() const;
  bool is_retained_copy() const;
};

// Whether a decoded record is within the bounds that the store relies on.
bool is_valid_record(const LogRecord& record);

// The header and the metadata of a record, without its blocks.
struct RecordLocation {
  SegmentId segment{};
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
};

struct RecordHeader {
  std::uint64_t marker = 0;
  std::uint32_t metadata_checksum = 0;
  std::uint32_t metadata_size = 0;
};

// The marker depends on the disk and the position. A scanner can therefore search for the record
// that follows a damaged range, and does not mistake an object's bytes for a record.
constexpr std::uint64_t compute_record_marker(DiskId disk, SegmentId segment,
                                              std::uint64_t offset) {
  return mix_bits(mix_bits(mix_bits(to_integer(disk)) + to_integer(segment)) + offset + 1);
}

struct EncodedRecord {
  BufferChain bytes;  // References large blocks without copying them.
  std::uint64_t total_size = 0;
  std::uint32_t head_size = 0;  // The header and the metadata.

  void set_marker(std::uint64_t marker);
};

// Sets record.runs to describe `blocks`, and clears the fields that `format` lacks. The marker is
// left unset.
EncodedRecord encode_record(LogRecord& record, const std::vector<Block>& blocks,
                            FeatureVersion format);
// Accepts each format version. Returns kCorruption for malformed input.
Result<LogRecord> decode_record_metadata(std::string_view bytes);
// Returns the extents of the blocks of `record`, in stored order.
std::vector<Extent> locate_blocks(const LogRecord& record, const RecordLocation& location);

struct DecodedExtent {
  std::vector<Block> blocks;  // The intact ones.
  ExtentList intact_extents;
  ExtentList damaged_extents;
};

// Verifies `bytes`, which were read at extent.offset and may be shorter than the extent.
DecodedExtent decode_extent(const BlobId& blob, SlotIndex slot, const Extent& extent,
                            const Buffer& bytes);

}  // namespace dodeca::store
