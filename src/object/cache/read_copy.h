#pragma once

#include "protocol/copy_protocol.h"

namespace dodeca {

struct VerifiedCopy {
  WriteRecord record;
  std::optional<Buffer> content;
};

// Returns whether a copy of `record` can have its content.
bool is_content_copyable(const WriteRecord& record);

// Requires: `content` is empty, or is the object of `record` as its client has sent it or as a read
// has verified it.
ReadCopy encode_copy(const WriteRecord& record, BufferChain content);
// Returns nothing unless `copy` is intact, and is the live version `tag` of `key`.
std::optional<VerifiedCopy> verify_copy(const ReadCopy& copy, const ObjectKey& key, const Tag& tag);

}  // namespace dodeca
