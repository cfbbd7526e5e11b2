#pragma once

#include <algorithm>

#include "record/write_record.h"

namespace dodeca {

// Returns the committed write `id`, begun at `epoch`, that closes the upload of `open_record`.
inline WriteRecord make_upload_tombstone(const WriteRecord& open_record, WriteId id, Epoch epoch) {
  const Tag& tag = open_record.version->tag;
  return {id,
          epoch,
          open_record.key,
          {},
          Version{{std::max(epoch, tag.epoch), tag.counter + 1, id}, true}};
}

// The tombstone of a chosen abort has this metadata field, and that of a completion has none.
inline constexpr const char* kAbortField = "aborted";
inline void mark_as_abort(WriteRecord& tombstone) {
  tombstone.version->attributes.metadata.try_emplace(kAbortField);
}
inline bool is_abort(const WriteRecord& tombstone) {
  return tombstone.version->attributes.metadata.contains(kAbortField);
}

}  // namespace dodeca
