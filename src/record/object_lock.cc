#include "record/object_lock.h"

namespace dodeca {

Status check_lock_allows_removal(const ObjectLock& lock, const LockContext& context) {
  if (lock.has_legal_hold == true)
    return make_error(ErrorCode::kPermissionDenied, "the version has a legal hold");
  return check_retention_change(lock.retention, {}, context);
}

Status check_retention_change(const Retention& previous, const Retention& next,
                              const LockContext& context) {
  const bool is_governance = previous.mode == RetentionMode::kGovernance;
  if (previous.mode == RetentionMode::kNone || previous.retain_until <= context.now ||
      (is_governance && context.bypasses_governance) ||
      (next.mode == previous.mode && next.retain_until >= previous.retain_until)) {
    return {};
  }
  return make_error(
      ErrorCode::kPermissionDenied, "the version is retained in {} mode for another remaining_s={}",
      is_governance ? "governance" : "compliance",
      std::chrono::ceil<std::chrono::seconds>(previous.retain_until - context.now) / 1s);
}

}  // namespace dodeca
