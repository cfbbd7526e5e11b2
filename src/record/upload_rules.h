#pragma once

// How the writes of a multipart upload's parts depend on the versions of the upload's key.

#include <algorithm>

#include "record/supersession.h"

namespace dodeca {

inline bool opens_upload(const WriteRecord& record) {
  return record.key.kind == KeyKind::kUpload && record.version &&
         record.id == record.key.upload_id.write_id;
}

// Such a record removes every write of the upload's parts, and supersedes those that follow it.
inline bool closes_upload(const WriteRecord& record) {
  return record.key.kind == KeyKind::kUpload && record.is_saved && record.version &&
         record.version->is_tombstone;
}

// Returns the garbage epoch of a write of `part` whose own key gives it `own_epoch`. A checkpoint
// gives each owner the open records begun before its horizon, so a part without one is garbage.
inline std::optional<Epoch> find_part_garbage_epoch(const ObjectKey& part,
                                                    const KeyVersions& upload,
                                                    std::optional<Epoch> own_epoch) {
  if (std::ranges::count(upload.versions, part.upload_id.write_id, &KeyVersion::id) > 0)
    return own_epoch;
  return std::min(own_epoch.value_or(UINT64_MAX), part.upload_id.begin_epoch);
}

}  // namespace dodeca
