#include "object/versioning/bucket_restore.h"

#include "record/tag_revision.h"

namespace dodeca {
namespace {

using Metadata = decltype(ObjectAttributes::metadata);

constexpr int kConcurrentKeyCount = 32;

bool is_object(const std::optional<ListEntry>& entry) {
  return entry && !entry->extension->is_delete_marker;
}

// A restore must not publish a key that has been made private, or deleted, since.
void remove_revoked_acl(const Metadata& present_metadata, Metadata& metadata) {
  const auto acl = metadata.find(kAclField);
  if (acl != metadata.end() && std::ranges::count(present_metadata, *acl) == 0) metadata.erase(acl);
}

}  // namespace

BucketRestore::BucketRestore(ClusterConnection& connection, RestoreOptions options)
    : connection_(connection), options_(std::move(options)) {}

Task<Result<std::vector<RestoredKey>>> BucketRestore::restore_next_keys() {
  const auto list = [this](ListQuery query) {
    return list_objects(connection_, *objects_, std::move(query));
  };
  const Result<VersionPage> page = co_await list_versions(versions_, list, query_);
  DODECA_CO_RETURN_IF_ERROR(page);
  for (const VersionEntry& entry : page->entries) {
    if (plans_.empty() || plans_.back().latest.name != entry.name) plans_.push_back({entry});
    if (!plans_.back().source &&
        std::chrono::floor<std::chrono::seconds>(entry.modification_time) <= options_.time)
      plans_.back().source = entry;
  }
  is_finished_ = !page->is_truncated;
  const bool is_last_plan_open = !is_finished_ && !plans_.back().source;
  if (!is_finished_) {
    query_.start_after_name = page->entries.back().name;
    query_.start_after_id = is_last_plan_open ? page->entries.back().history_id : std::nullopt;
  }

  std::vector<RestoredKey> keys(plans_.size() - (is_last_plan_open ? 1 : 0));
  std::size_t next_index = 0;
  TaskScope workers;
  for (int count = 0; count < kConcurrentKeyCount; ++count)
    workers.spawn(run_worker(keys, next_index));
  co_await workers.join_all();
  plans_.erase(plans_.begin(), plans_.begin() + std::ssize(keys));
  co_return keys;
}

Task<> BucketRestore::run_worker(std::vector<RestoredKey>& keys, std::size_t& next_index) {
  while (next_index < keys.size()) {
    const std::size_t index = next_index++;
    const KeyPlan& plan = plans_[index];
    keys[index] = {plan.latest.name, co_await restore_key(plan),
                   is_object(plan.source) ? std::optional(get_version_id(*plan.source->extension))
                                          : std::nullopt};
  }
}

Task<Result<RestoreOutcome>> BucketRestore::restore_key(const KeyPlan& plan) {
  const ListEntry& latest = plan.latest;
  const bool exists = is_object(latest);
  if (is_object(plan.source) ? plan.source->history_id == latest.history_id : !exists)
    co_return RestoreOutcome::kUnchanged;
  Result<WriteRecord> source = WriteRecord{.key = {options_.bucket, latest.name}};
  if (is_object(plan.source)) source = co_await objects_->get_record(make_key(*plan.source));
  DODECA_CO_RETURN_IF_ERROR(source);
  // The listing cannot compare a head that is a delete marker with the versions.
  if (!exists)
    DODECA_CO_RETURN_IF_ERROR(co_await versions_.refresh_head({options_.bucket, latest.name}));
  const auto head = co_await objects_->get_highest_version({options_.bucket, latest.name});
  DODECA_CO_RETURN_IF_ERROR(head);
  if (!*head || is_changed(**head, plan)) co_return RestoreOutcome::kSkipped;
  const auto& metadata = (*head)->attributes.metadata;
  if (source->version) remove_revoked_acl(metadata, source->version->attributes.metadata);
  if (exists && source->version && latest.etag == plan.source->etag &&
      latest.size == plan.source->size && metadata == source->version->attributes.metadata) {
    co_return RestoreOutcome::kUnchanged;
  }
  const RestoreOutcome outcome =
      source->version ? RestoreOutcome::kRestored : RestoreOutcome::kDeleted;
  if (options_.is_dry_run) co_return outcome;
  const Status status = co_await versions_.restore_version(
      std::move(*source), [&](const ObjectAttributes* attributes) {
        if (attributes == nullptr) return !exists;
        return exists && attributes->etag == latest.etag &&
               attributes->modification_time == latest.modification_time &&
               attributes->metadata == metadata;
      });
  if (has_error_code(status, ErrorCode::kConditionFailed)) co_return RestoreOutcome::kSkipped;
  co_return status.map([&] { return outcome; });
}

// The id shows a write that keeps an earlier date, such as a tag change. The date shows a long
// upload.
bool BucketRestore::is_changed(const Version& head, const KeyPlan& plan) const {
  // A later time is from a clock that was wrong.
  const WallTime end_time = connection_.get_clock().get_time() + 1min;
  const auto is_since_start = [&](WallTime time) {
    return time > options_.start_time && time < end_time;
  };
  // A delete marker has no revisions, and its link may be that of restore_key.
  const WallTime record_time(std::chrono::microseconds(head.tag.get_record_id().timestamp_us));
  return get_history_id(head) != plan.latest.history_id ||
         is_since_start(head.attributes.modification_time) ||
         (!head.extension->is_delete_marker && is_since_start(record_time));
}

ObjectKey BucketRestore::make_key(const ListEntry& entry) const {
  return make_version_key({options_.bucket, entry.name}, get_version_id(*entry.extension));
}

}  // namespace dodeca
