#include "common/object_lock.h"

#include "common/serialization.h"

namespace dodeca {
namespace {

// It is no header name, so no request can set it and no copy inherits it.
constexpr const char* kLockField = ":lock";

}  // namespace

ObjectLock get_object_lock(const ObjectAttributes& attributes) {
  const auto entry = attributes.metadata.find(kLockField);
  if (entry == attributes.metadata.end()) return {};
  return deserialize<ObjectLock>(entry->second).value_or(ObjectLock{.legal_hold = true});
}

void set_object_lock(const ObjectLock& lock, decltype(ObjectAttributes::metadata)& metadata) {
  metadata.erase(kLockField);
  if (lock != ObjectLock()) metadata[kLockField] = serialize(lock);
}

Status check_lock_change(const ObjectLock& lock, const LockChange& change, WallTime now) {
  const std::optional<ObjectLock>& new_lock = change.new_lock;
  if (now < change.earliest_time) {
    return make_error(ErrorCode::kLocked, "the version expires in {}s",
                      (change.earliest_time - now) / 1s);
  }
  if (!new_lock && lock.legal_hold.value_or(false)) {
    return make_error(ErrorCode::kLocked, "the version has a legal hold");
  }
  const std::int64_t now_ms = now.time_since_epoch() / 1ms;
  const bool is_governance = lock.mode == RetentionMode::kGovernance;
  if (lock.mode == RetentionMode::kNone || lock.retain_until_ms <= now_ms ||
      (is_governance && change.bypasses_governance) ||
      (new_lock && new_lock->mode == lock.mode &&
       new_lock->retain_until_ms >= lock.retain_until_ms)) {
    return {};
  }
  return make_error(ErrorCode::kLocked, "the version has {} retention for another {}s",
                    is_governance ? "governance" : "compliance",
                    (lock.retain_until_ms - now_ms) / 1000);
}

}  // namespace dodeca
