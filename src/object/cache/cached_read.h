#pragma once

#include "object/read/quorum_read.h"

namespace dodeca {

// Serves a cached version that the monitors or the owners confirm as the latest, and otherwise
// reads from the owners and fills the cache. Requires: `context` has a cache.
Task<Result<ReadResult>> read_through_cache(ReadContext& context, ReadParameters parameters);

}  // namespace dodeca
