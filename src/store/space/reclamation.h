#pragma once

#include "store/store_context.h"

namespace dodeca::store {

// After each request_reclamation, measures the space, deletes dead segments and compacts sparse
// ones. Runs until it is cancelled or the store fails.
Task<> run_reclamation(StoreContext& context, LogWriter& log);

}  // namespace dodeca::store
