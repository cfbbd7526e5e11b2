#pragma once

// An **expiry** is a deletion by a lifecycle rule. From kFeatureVersion5, owners index its stage.

#include "common/feature_version.h"
#include "record/write_record.h"

namespace dodeca {

// No write has this id, and a deletion links no blobs that could have another origin.
inline constexpr WriteId kExpiryOrigin{0, 1};

inline void mark_as_expiry(WriteRecord& record, FeatureVersion feature_version) {
  if (feature_version >= kFeatureVersion5) record.origin = kExpiryOrigin;
}

inline bool is_expiry(const WriteRecord& record) { return *record.origin == kExpiryOrigin; }

}  // namespace dodeca
