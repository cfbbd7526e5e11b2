#pragma once

#include "object/read/quorum_read.h"

namespace dodeca {

// Serves a cached version or a home's copy that the monitors or the owners confirm as the latest,
// and otherwise reads from the owners. It fills the cache and the home. Requires: `context` has a
// cache.
Task<Result<ReadResult>> read_through_cache(ReadContext& context, ReadParameters parameters);

}  // namespace dodeca
