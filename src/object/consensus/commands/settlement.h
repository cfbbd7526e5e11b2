#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

using WriteFilter = std::function<bool(const WriteRecord&)>;

// Adds no write. If `is_selected` accepts the last write of the acceptance of `key`, commits it and
// closes its upload. No other value from before the call is chosen later. A caller for which a
// running ballot of `key` may be waiting must not wait for that ballot.
Task<Status> settle_key(ReadContext& context, ObjectKey key, WriteFilter is_selected,
                        bool waits_for_running_ballot = true);

}  // namespace dodeca
