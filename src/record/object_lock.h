#pragma once

// The rules of object lock. Each function returns kPermissionDenied if the lock forbids the change.

#include "common/result.h"
#include "record/version.h"

namespace dodeca {

struct LockContext {
  WallTime now;
  bool bypasses_governance = false;
};

Status check_lock_allows_removal(const ObjectLock& lock, const LockContext& context);
// A retention can always be extended in its mode.
Status check_retention_change(const Retention& previous, const Retention& next,
                              const LockContext& context);

}  // namespace dodeca
