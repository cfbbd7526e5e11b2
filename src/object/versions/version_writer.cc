#include "object/versions/version_writer.h"

#include "common/rare_path.h"
#include "object/versions/version_read.h"

namespace dodeca {
namespace {

constexpr int kMaxTargetCount = 16;

// The time keeps the ids of an object from repeating after its versions are removed.
VersionId draw_later_id(Runtime& runtime, Epoch epoch, const VersionId& latest) {
  constexpr int kRandomBitCount = 20;
  const std::uint64_t now_ms =
      std::max<std::int64_t>(runtime.get_wall_time().time_since_epoch() / 1ms, 0);
  // The successors of `latest` can carry into the next counter.
  const std::uint64_t min_counter = std::max(latest.counter + 2, now_ms << kRandomBitCount);
  const std::uint64_t counter = min_counter + runtime.generate_random() % (1 << kRandomBitCount);
  return {std::max(epoch, latest.epoch), counter, runtime.generate_random()};
}

// Returns an id so close above `base` that every unconditional write above `base` is above it too.
VersionId draw_successor_id(Runtime& runtime, Epoch epoch, const VersionId& base) {
  if (base.is_null()) return {epoch, 1, runtime.generate_random()};
  const std::uint64_t fraction = base.fraction + 1 + (runtime.generate_random() >> 32);
  return {base.epoch, base.counter + (fraction < base.fraction ? 1 : 0), fraction};
}

void apply_default_retention(const DefaultRetention& retention, ObjectAttributes& attributes) {
  if (retention.mode == RetentionMode::kNone) return;
  ObjectLock lock = get_object_lock(attributes);
  if (lock.mode != RetentionMode::kNone) return;
  using namespace std::chrono;
  const sys_days first_day = floor<days>(attributes.modification_time);
  const sys_days last_day =
      sys_days(year_month_day(first_day) + years(retention.year_count)) + days(retention.day_count);
  lock.mode = retention.mode;
  lock.retain_until_ms =
      attributes.modification_time.time_since_epoch() / 1ms + (last_day - first_day) / 1ms;
  set_object_lock(lock, attributes.metadata);
}

std::optional<WriteId> get_record_id(const std::optional<WriteRecord>& record) {
  return record ? std::optional(record->id) : std::nullopt;
}

Task<Status> check_latest_record(ReadContext& context, const GroupRoute& route,
                                 const ObjectKey& key, std::optional<WriteId> expected_id) {
  const auto latest = co_await read_latest_object_record(context, route, key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (get_record_id(*latest) != expected_id) co_return make_condition_error();
  co_return Status{};
}

}  // namespace

VersionWriter::VersionWriter(ReadContext& context, ObjectKey key, WriteCondition condition)
    : context_(context),
      condition_(std::move(condition)),
      requires_new_version_(key.kind == KeyKind::kVersion),
      first_write_(context.connection,
                   requires_new_version_ ? ObjectKey{key.bucket, key.name} : std::move(key)) {}

Task<Status> VersionWriter::commit(ObjectAttributes attributes) {
  return save_version(std::move(attributes));
}

Task<Status> VersionWriter::commit_deletion() { return save_version(std::nullopt); }

Task<Status> VersionWriter::commit_links(std::vector<BlobReference> blobs,
                                         ObjectAttributes attributes) {
  linked_blobs_ = std::move(blobs);
  return save_version(std::move(attributes));
}

BucketVersioning VersionWriter::get_versioning() const {
  return context_.connection.get_map()->header.get_versioning(get_key().bucket);
}

Task<Status> VersionWriter::save_version(std::optional<ObjectAttributes> attributes) {
  if (get_key().kind != KeyKind::kObject) {
    co_return co_await commit_write(first_write_, {}, std::move(attributes));
  }
  QuorumWrite* write = &first_write_;
  for (int count = 0; count < kMaxTargetCount; ++count) {
    const BucketVersioning versioning = get_versioning();
    if (requires_new_version_ && versioning.state != VersioningState::kEnabled) {
      co_return make_error(ErrorCode::kUnavailable, "versioning was suspended during the write");
    }
    if (versioning.state == VersioningState::kUnversioned) {
      write->set_target(make_unversioned_target());
    } else {
      Result<WriteTarget> target = co_await choose_target(versioning);
      DODECA_CO_RETURN_IF_ERROR(target);
      write->set_target(std::move(*target));
    }
    Status status = co_await commit_write(*write, versioning, attributes);
    // A deleted bucket has no versioning either. The next attempt returns the owners' error.
    const bool has_stayed_unversioned =
        versioning.state == VersioningState::kUnversioned && get_versioning() == versioning;
    if (!has_error_code(status, ErrorCode::kConditionFailed) || has_stayed_unversioned) {
      co_return status;
    }
    count_rare_path("write changes its object version after the stage");
    linked_blobs_ = write->get_blobs();
    repeated_write_ =
        std::make_unique<QuorumWrite>(context_.connection, make_stored_version_key(get_key(), {}));
    write = repeated_write_.get();
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the latest version changed during each of attempt_count={} attempts",
                       kMaxTargetCount);
}

Task<Status> VersionWriter::commit_write(QuorumWrite& write, const BucketVersioning& versioning,
                                         std::optional<ObjectAttributes> attributes) {
  if (!attributes) {
    if (versioning.state == VersioningState::kUnversioned) return write.commit_tombstone();
    return write.commit(
        {std::string(kDeleteMarkerEtag), context_.connection.get_runtime().get_wall_time()});
  }
  apply_default_retention(versioning.default_retention, *attributes);
  if (!linked_blobs_) return write.commit(std::move(*attributes));
  return write.commit_links(std::move(*linked_blobs_), std::move(*attributes));
}

WriteTarget VersionWriter::make_unversioned_target() {
  if (!condition_) return {};
  return {.arbiter =
              std::make_unique<ConditionArbiter>(context_, condition_, VersionConstraints())};
}

Task<Result<WriteTarget>> VersionWriter::choose_target(const BucketVersioning& versioning) {
  if (!condition_ && versioning.state == VersioningState::kSuspended) {
    co_return WriteTarget{.versioning_epoch = versioning.epoch};
  }
  const ObjectKey key = make_stored_version_key(get_key(), {});
  const TimePoint deadline = context_.connection.get_runtime().get_time() + kRetryTimeout;
  co_return co_await retry_while_fenced(
      context_.connection, key, deadline, [&](const GroupRoute& route) {
        return condition_ ? choose_conditional_target(route, key, versioning)
                          : choose_unconditional_target(route, key, versioning.epoch);
      });
}

Task<Result<WriteTarget>> VersionWriter::choose_unconditional_target(const GroupRoute& route,
                                                                     const ObjectKey& key,
                                                                     Epoch versioning_epoch) {
  const Result<CandidateRound> round = co_await find_version_candidate(context_, route, key);
  DODECA_CO_RETURN_IF_ERROR(round);
  const VersionCandidate latest = round->candidate.value_or(VersionCandidate());
  co_return WriteTarget{
      draw_later_id(context_.connection.get_runtime(), versioning_epoch, latest.id),
      versioning_epoch, latest.tag};
}

Task<Result<WriteTarget>> VersionWriter::choose_conditional_target(
    const GroupRoute& route, const ObjectKey& key, const BucketVersioning& versioning) {
  const auto base = co_await read_latest_object_record(context_, route, key);
  DODECA_CO_RETURN_IF_ERROR(base);
  if (!condition_(*base && !is_delete_marker(**base) ? &**base : nullptr)) {
    co_return make_condition_error();
  }
  WriteTarget target{.versioning_epoch = versioning.epoch};
  VersionConstraints constraints{versioning.epoch, [this, key, base_id = get_record_id(*base)](
                                                       const GroupRoute& ballot_route) {
                                   return check_latest_record(context_, ballot_route, key, base_id);
                                 }};
  if (versioning.state == VersioningState::kEnabled) {
    target.version_id =
        draw_successor_id(context_.connection.get_runtime(), versioning.epoch,
                          *base ? dodeca::get_version_id((*base)->key) : VersionId());
  } else {
    constraints.min_tag_epoch = versioning.epoch;
  }
  target.arbiter = std::make_unique<ConditionArbiter>(context_, nullptr, std::move(constraints));
  co_return target;
}

}  // namespace dodeca
