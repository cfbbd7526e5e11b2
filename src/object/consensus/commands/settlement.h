#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

using WriteFilter = std::function<bool(const WriteRecord&)>;

// Adds no write. If `is_selected` accepts the last write of the acceptance of `key`, commits it and
// closes its upload. No other value from before the call is chosen later.
Task<Status> settle_key(ReadContext& context, ObjectKey key, WriteFilter is_selected);

}  // namespace dodeca
