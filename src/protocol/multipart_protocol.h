#pragma once

// The request with which a gateway reads the parts of an upload from one owner.

#include "protocol/node_protocol.h"

namespace dodeca {

// The part numbers in [first, last].
struct PartRange {
  std::uint32_t first = 1;
  std::uint32_t last = kMaxPartNumber;
};

// Bounds the time for which one request blocks a node's event loop.
inline constexpr std::uint32_t kMaxPartRangeSize = 1024;

// The highest version of one part.
struct PartVersion {
  std::uint32_t number = 0;
  Tag tag;
  bool is_saved = false;
  std::optional<BlobReference> blob;  // Empty for a part of size 0.
  ObjectAttributes attributes;

  std::uint64_t get_size() const { return blob ? blob->size : 0; }
};

// Requires: `record` is a version of a part.
inline PartVersion make_part_version(const WriteRecord& record) {
  return {record.key.part_number, record.version->tag, record.is_saved,
          record.blobs.empty() ? std::nullopt : std::optional(record.blobs.front()),
          record.version->attributes};
}

struct ListPartsResponse {
  bool is_synced = false;
  std::vector<PartVersion> parts;  // By ascending number.
};

struct ListPartsRequest {
  static constexpr MethodId kMethod = MethodId::kListParts;
  using Response = ListPartsResponse;

  ShardHeader header;
  ObjectKey upload_key;
  PartRange range;  // Of at most kMaxPartRangeSize numbers.
};

}  // namespace dodeca
