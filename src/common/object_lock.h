#pragma once

// The lock of an object version, and the rule that gateways and nodes both apply to it.

#include "common/result.h"
#include "common/write_record.h"

namespace dodeca {

enum class RetentionMode : std::uint8_t { kNone, kGovernance, kCompliance };

struct ObjectLock {
  RetentionMode mode = RetentionMode::kNone;
  std::int64_t retain_until_ms = 0;  // Since 1970. WallTime ends in the year 2262.
  std::optional<bool> legal_hold;    // Empty if it was never set.

  bool operator==(const ObjectLock&) const = default;
};

// What a write is about to do to an existing version.
struct LockChange {
  std::optional<ObjectLock> new_lock;  // Empty if the write removes or replaces the content.
  bool bypasses_governance = false;
  WallTime earliest_time;  // Of a removal by a lifecycle rule.
};

// An unreadable lock counts as a legal hold.
ObjectLock get_object_lock(const ObjectAttributes& attributes);
void set_object_lock(const ObjectLock& lock, decltype(ObjectAttributes::metadata)& metadata);

// Returns kLocked unless `lock` permits `change` at the time `now`.
Status check_lock_change(const ObjectLock& lock, const LockChange& change, WallTime now);

}  // namespace dodeca
