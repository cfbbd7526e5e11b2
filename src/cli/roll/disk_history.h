#pragma once

#include "command/long_operation.h"

namespace dodeca {

// Returns when the node first started on its present disk, if that was within the last 30 days and
// no drain has begun since. The monitors' events have this, so every admin machine finds it.
Result<std::optional<WallTime>> fetch_recent_replacement_time(LongOperation& operation,
                                                              const std::string& node_name);

}  // namespace dodeca
