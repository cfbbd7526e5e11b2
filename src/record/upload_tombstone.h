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

}  // namespace dodeca
