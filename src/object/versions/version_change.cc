#include "object/versions/version_change.h"

#include "cluster/owner_round.h"
#include "object/versions/version_read.h"
#include "object/write/quorum_write.h"

namespace dodeca {
namespace {

constexpr int kMaxAttemptCount = 16;

Task<Status> check_newer_version(ReadContext& context, const GroupRoute& route,
                                 const ObjectKey& stored_key) {
  const ObjectKey key = make_stored_version_key(stored_key, {});
  const auto latest = co_await read_latest_object_record(context, route, key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (!*latest || (*latest)->key == stored_key) co_return make_condition_error();
  co_return Status{};
}

// An overwrite from before versioning that has reached few owners would later replace a null
// version in spite of its new lock.
Task<Status> check_no_interrupted_overwrite(ClusterConnection& connection, const GroupRoute& route,
                                            const WriteRecord& base) {
  const auto send = [&](HolderIndex slot) {
    return connection.get_rpc_client().prepare_call(
        route.holders[slot].address, GetTagRequest{route.make_header(slot), base.key},
        kReadRequestTimeout);
  };
  bool is_overwritten = false;
  const auto handle = [&](HolderIndex, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    is_overwritten |= response.highest_tag > base.version->tag;
    return ReplyOutcome::kAccepted;
  };
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  const Status status = co_await run_owner_round(
      connection, route, {.quorum_size = kSlotCount, .retry_deadline = deadline}, send, handle);
  if (is_overwritten) co_return make_condition_error();
  co_return status;
}

// Returns kConditionFailed if the key no longer has the record `base`.
Task<Status> write_change(ReadContext& context, const WriteRecord& base,
                          const VersionChange& change) {
  ClusterConnection& connection = context.connection;
  ObjectAttributes attributes = base.version->attributes;
  const ObjectLock lock = get_object_lock(attributes);
  LockChange lock_change{std::nullopt, change.bypasses_governance, change.earliest_time};
  if (change.update) {
    change.update(attributes);
    lock_change.new_lock = get_object_lock(attributes);
  }
  DODECA_CO_RETURN_IF_ERROR(
      check_lock_change(lock, lock_change, connection.get_runtime().get_wall_time()));

  const Epoch epoch = connection.get_map()->header.get_versioning(base.key.bucket).epoch;
  VersionConstraints constraints{.versioning_epoch = epoch, .keeps_modification_time = true};
  if (change.requires_newer_version) {
    constraints.check_versions = [&](const GroupRoute& route) {
      return check_newer_version(context, route, base.key);
    };
  } else if (base.key.kind == KeyKind::kObject && lock == ObjectLock() &&
             lock_change.new_lock.value_or(lock) != lock) {
    constraints.check_versions = [&](const GroupRoute& route) {
      return check_no_interrupted_overwrite(connection, route, base);
    };
  }
  const auto is_unchanged = [&base](const WriteRecord* present) {
    return present != nullptr && present->version->attributes == base.version->attributes;
  };
  QuorumWrite write(connection, make_stored_version_key(base.key, {}));
  write.set_target(
      {get_version_id(base.key),
       epoch,
       {},
       lock_change,
       std::make_unique<ConditionArbiter>(context, is_unchanged, std::move(constraints))});
  if (!change.update) co_return co_await write.commit_tombstone();
  const Status status = co_await write.commit_links(base.blobs, std::move(attributes));
  // A removal of the version has freed its blobs.
  if (has_error_code(status, ErrorCode::kFailedPrecondition)) co_return make_condition_error();
  co_return status;
}

}  // namespace

Task<Result<std::optional<WriteRecord>>> apply_version_change(ReadContext& context,
                                                              ObjectKey version_key,
                                                              VersionChange change) {
  const ObjectKey key = make_stored_version_key(version_key, get_version_id(version_key));
  const auto is_versioned = [&] {
    return context.connection.get_map()->header.versioned_buckets.contains(key.bucket);
  };
  if (key.kind == KeyKind::kObject && !change.update && !change.condition &&
      !change.requires_newer_version && !is_versioned()) {
    QuorumWrite write(context.connection, key);
    write.set_target({});
    const Status status = co_await write.commit_tombstone();
    if (status) co_return std::nullopt;
    if (status.error().code != ErrorCode::kConditionFailed) co_return Failure(status.error());
  }
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    Result<ReadResult> base = co_await read_object(context, version_key, kEmptyRange);
    if (has_error_code(base, ErrorCode::kNotFound)) co_return std::nullopt;
    DODECA_CO_RETURN_IF_ERROR(base);
    if (change.condition && !change.condition(&base->record)) {
      co_return make_condition_error();
    }
    const Status status = co_await write_change(context, base->record, change);
    if (status) co_return std::move(base->record);
    if (status.error().code != ErrorCode::kConditionFailed || change.requires_newer_version) {
      co_return Failure(status.error());
    }
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the version changed during each of attempt_count={} attempts",
                       kMaxAttemptCount);
}

}  // namespace dodeca
