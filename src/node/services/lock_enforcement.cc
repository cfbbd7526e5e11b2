#include "node/services/lock_enforcement.h"

#include "common/object_version.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

// Returns nothing if `request` leaves the version `stored` as it is.
std::optional<LockChange> find_lock_change(const PutWriteRequest& request,
                                           const WriteRecord& stored) {
  const WriteRecord& record = request.record;
  if (record.id == stored.id) return std::nullopt;
  // Another gateway may stage and commit a conditional write again, without knowing of its bypass.
  if (!record.version) {
    return record.is_staged_deletion
               ? request.lock_change.value_or(LockChange{.bypasses_governance = true})
               : request.lock_change;
  }
  if (record.version->tag <= stored.version->tag) return std::nullopt;
  const bool is_unconditional = record.version->tag.revisions.empty();
  LockChange change{.bypasses_governance = !is_unconditional};
  if (!is_unconditional && !record.version->is_tombstone && record.blobs == stored.blobs) {
    change.new_lock = get_object_lock(record.version->attributes);
  }
  return change;
}

}  // namespace

Status check_object_lock(Runtime& runtime, const ClusterMap& map, Store& store,
                         const PutWriteRequest& request) {
  const WriteRecord& record = request.record;
  // A write-back or a notice repeats a commit, which 10 owners have permitted in its stage.
  if (!map.header.versioned_buckets.contains(record.key.bucket) ||
      !is_object_or_version(record.key.kind) || request.is_write_back || record.is_saved) {
    return {};
  }
  const auto stored = store.find_highest_version(request.header.shard, record.key);
  DODECA_RETURN_IF_ERROR(stored);
  if (!*stored) return {};
  const std::optional<LockChange> change = find_lock_change(request, (*stored)->record);
  if (!change) return {};
  const Status status = check_lock_change(get_object_lock((*stored)->record.version->attributes),
                                          *change, runtime.get_wall_time());
  if (status) return {};
  count_rare_path("owner enforces an object lock");
  // The writer asks again, because this owner may only have missed the release of the lock.
  return make_error(ErrorCode::kFailedPrecondition, "{}", status.error().message);
}

}  // namespace dodeca
