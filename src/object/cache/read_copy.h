#pragma once

#include "protocol/copy_protocol.h"

namespace dodeca {

// The largest content that a write sends to a home that keeps its copies in memory. It gets larger
// ones only after a read.
inline constexpr std::uint64_t kMaxVolatileCopySize = 64 << 10;

struct VerifiedCopy {
  WriteRecord record;
  std::optional<Buffer> content;
};

// Returns whether a copy of `record` can have its content.
bool is_content_copyable(const WriteRecord& record);

// Requires: `content` is empty, or is the object of `record` as its client has sent it or as a read
// has verified it.
ReadCopy encode_copy(const WriteRecord& record, BufferChain content);
// Returns nothing unless `copy` is intact, and is a live version.
std::optional<VerifiedCopy> decode_copy(const ReadCopy& copy);
// Returns nothing unless `copy` is intact, and is the live version `tag` of `key`.
std::optional<VerifiedCopy> verify_copy(const ReadCopy& copy, const ObjectKey& key, const Tag& tag);

}  // namespace dodeca
