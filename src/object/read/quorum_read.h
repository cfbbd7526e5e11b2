#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

struct ReadResult {
  WriteRecord record;
  ByteInterval interval;                // The requested range, clipped to the object.
  BufferChain first_bytes;              // A prefix of `interval`, which is empty only if that is.
  bool may_have_staged_writes = false;  // Of the key, on the owners that have answered.
};

// Finds the latest version of `key`, makes sure that no later read returns an older one, and
// decodes the first bytes of `range`. Returns kNotFound if the key is absent or deleted.
Task<Result<ReadResult>> read_latest_version(ReadContext& context, const ObjectKey& key,
                                             ByteRange range);

inline constexpr ByteRange kEmptyRange{.length = 0};

}  // namespace dodeca
