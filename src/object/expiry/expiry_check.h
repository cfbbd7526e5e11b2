#pragma once

#include <functional>

#include "common/result.h"
#include "runtime/task.h"

namespace dodeca {

// Confirms that a lifecycle rule still applies, and otherwise returns kConditionFailed. It runs
// between the stage of a deletion and its ballot. Whoever invalidates the result afterwards finds
// that stage, and ends the deletion; see staged_expiries.h.
using ExpiryCheck = std::function<Task<Status>()>;

}  // namespace dodeca
