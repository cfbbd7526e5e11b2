#include "node/lifecycle/expiry_pass.h"

#include "cluster/clock_round.h"
#include "http/text.h"
#include "object/consensus/commands/abort.h"
#include "object/consensus/commands/conditional_write.h"
#include "object/consensus/commands/settlement.h"
#include "object/write/ordered_write.h"
#include "record/object_lock.h"
#include "record/tag_revision.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// These limit a node to 51,200 scanned keys and 50 deletions per second.
constexpr std::size_t kScanPageSize = 256;
constexpr Duration kPageInterval = 5ms;
constexpr Duration kDeletionInterval = 20ms;

struct ScanPage {
  std::vector<ListEntry> entries;
  std::optional<std::string> next_name;
};

TagMap parse_tags(const ObjectAttributes& attributes) {
  TagMap tags;
  const auto field = attributes.metadata.find(kTagSetField);
  if (field == attributes.metadata.end()) return tags;
  for (auto& [name, value] : parse_query(field->second).value_or(std::vector<QueryParameter>()))
    tags[name] = value;
  return tags;
}

// Returns the prefixes of the enabled rules that `is_selected` accepts, but none that another
// covers.
std::vector<std::string> list_scan_prefixes(const Lifecycle& lifecycle,
                                            bool (*is_selected)(const LifecycleRule&)) {
  std::set<std::string> sorted_prefixes;
  for (const LifecycleRule& rule : lifecycle.rules) {
    if (rule.is_enabled && is_selected(rule))
      sorted_prefixes.insert(rule.filter.prefix.value_or(""));
  }
  std::vector<std::string> prefixes;
  for (const std::string& prefix : sorted_prefixes) {
    if (prefixes.empty() || !prefix.starts_with(prefixes.back())) prefixes.push_back(prefix);
  }
  return prefixes;
}

bool has_expired(const std::optional<Expiration>& expiration, WallTime now) {
  return expiration && expiration->time <= now;
}

void sort_from_latest(std::vector<ListEntry>& versions) {
  std::ranges::sort(versions, std::greater(), &ListEntry::history_id);
}

ObjectKey make_entry_key(const ObjectKey& head_key, const ListEntry& entry) {
  return make_version_key(head_key, get_version_id(*entry.extension));
}

}  // namespace

ExpiryPass::ExpiryPass(ClusterConnection& connection, Store& store, ExpiryThrottle& throttle,
                       Scope scope)
    : connection_(connection), store_(store), throttle_(throttle), scope_(std::move(scope)) {}

Task<Status> ExpiryPass::run_scans() {
  co_await scan_index(
      KeyKind::kObject, [](const LifecycleRule& rule) { return rule.expires_objects(); },
      [this](ListEntry entry) { return expire_object(std::move(entry)); });
  co_await scan_index(
      KeyKind::kUpload, [](const LifecycleRule& rule) { return rule.upload_days.has_value(); },
      [this](ListEntry entry) { return expire_upload(std::move(entry)); });
  std::vector<ListEntry> history;
  co_await scan_index(
      KeyKind::kVersion,
      [](const LifecycleRule& rule) { return rule.noncurrent_days || rule.expires_markers(); },
      [&](ListEntry entry) { return append_version(history, std::move(entry)); });
  if (!history.empty()) co_await expire_versions(std::move(history));
  co_return last_failure_;
}

Task<> ExpiryPass::append_version(std::vector<ListEntry>& history, ListEntry entry) {
  if (!history.empty() && get_object_name(KeyKind::kVersion, history.front().name) !=
                              get_object_name(KeyKind::kVersion, entry.name))
    co_await expire_versions(std::exchange(history, {}));
  history.push_back(std::move(entry));
}

Task<> ExpiryPass::scan_index(KeyKind kind, bool (*is_selected)(const LifecycleRule&),
                              EntryHandler handle_entry) {
  for (const std::string& prefix : list_scan_prefixes(scope_.lifecycle, is_selected)) {
    for (std::optional<std::string> name = prefix; name && scope_.is_current();) {
      co_await wait_for_throttle(throttle_.page_time, kPageInterval);
      co_await runtime_.get_scheduler().wait_for_turn(WorkClass::kMaintenance,
                                                      WorkScheduler::kSliceCost);
      Result<ScanPage> page = co_await store_.run_lookups([&]() -> Result<ScanPage> {
        ScanPage result;
        std::size_t visit_count = 0;
        const auto visit_name = [&](GroupId /*group*/, const std::string& index_name) {
          if (!index_name.starts_with(prefix)) return false;
          if (++visit_count > kScanPageSize) result.next_name = index_name;
          return !result.next_name;
        };
        const auto visit_version = [&](GroupId group, VersionSummary&& version) {
          if (!visit_name(group, version.index_name)) return false;
          if (version.is_tombstone || !scope_.shards.contains(group)) return true;
          const VersionId history_id = get_history_id(version.tag, *version.extension);
          result.entries.push_back({std::move(version.index_name), false, version.size,
                                    std::move(version.etag), version.modification_time,
                                    std::move(version.extension), history_id});
          return true;
        };
        DODECA_RETURN_IF_ERROR(
            store_.scan_version_summaries(scope_.bucket, kind, *name, visit_version, visit_name));
        return result;
      });
      if (!page) co_return record_outcome(Failure(page.error()));
      for (ListEntry& entry : page->entries) co_await handle_entry(std::move(entry));
      name = std::move(page->next_name);
    }
  }
}

Task<> ExpiryPass::expire_object(ListEntry entry) {
  const ObjectKey key{scope_.bucket, entry.name};
  const ExpirationFinder find_expiration = [&](const TagMap* tags) {
    return evaluator_.find_object_expiration(
        {entry.name, entry.size, entry.modification_time, tags});
  };
  if (!co_await is_candidate(key, find_expiration)) co_return;
  const Result<WriteCondition> condition = co_await prepare_deletion(key, entry, find_expiration);
  if (!condition) co_return record_outcome(Failure(condition.error()));
  OrderedWrite write(context_, finisher_, key,
                     std::make_unique<ConditionalWriteCommand>(*condition), nullptr);
  record_outcome(co_await write.commit_expiry([this] { return confirm_rules(); }));
}

Task<> ExpiryPass::expire_upload(ListEntry entry) {
  const ObjectKey key = parse_index_name(scope_.bucket, KeyKind::kUpload, entry.name);
  const ExpirationFinder find_expiration = [&](const TagMap* tags) {
    return evaluator_.find_upload_expiration({key.name, 0, entry.modification_time, tags});
  };
  if (!co_await is_candidate(key, find_expiration)) co_return;
  // The attributes of an upload never change, so the checks of its preparation suffice.
  const Result<WriteCondition> condition = co_await prepare_deletion(key, entry, find_expiration);
  if (!condition) co_return record_outcome(Failure(condition.error()));
  record_outcome(co_await run_expiry_abort(context_, key, [this] { return confirm_rules(); }));
}

Task<> ExpiryPass::expire_versions(std::vector<ListEntry> versions) {
  const ObjectKey key{scope_.bucket,
                      std::string(get_object_name(KeyKind::kVersion, versions.front().name))};
  sort_from_latest(versions);
  std::set<ObjectKey> candidates;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const ExpirationFinder find_expiration = make_version_finder(key.name, versions, index);
    if (co_await is_candidate(make_entry_key(key, versions[index]), find_expiration))
      candidates.insert(make_entry_key(key, versions[index]));
  }
  if (candidates.empty()) co_return;
  // This node may lack the removal of a successor, or a version below a delete marker.
  const Result<std::vector<ListEntry>> history = co_await list_history(key);
  if (!history) co_return record_outcome(Failure(history.error()));
  // The earliest is first, so that no removal changes the successors of another.
  for (std::size_t index = history->size(); index-- > 0;) {
    if (!candidates.contains(make_entry_key(key, (*history)[index]))) continue;
    const Status status = co_await expire_version(key, *history, index);
    record_outcome(status);
    if (has_error_code(status, ErrorCode::kAlreadyExists)) break;
  }
}

Task<Status> ExpiryPass::expire_version(ObjectKey key, const std::vector<ListEntry>& history,
                                        std::size_t index) {
  const Result<WriteCondition> condition =
      co_await prepare_deletion(key, history[index], make_version_finder(key.name, history, index));
  DODECA_CO_RETURN_IF_ERROR(condition);
  const VersionChangeOptions options{
      .expiry_check = [&] { return check_successors(key, history, index); }};
  DODECA_CO_RETURN_IF_ERROR(
      co_await versions_.remove_version(make_entry_key(key, history[index]), *condition, options));
  co_return Status{};
}

Task<Status> ExpiryPass::check_successors(ObjectKey key, const std::vector<ListEntry>& history,
                                          std::size_t index) {
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_rules());
  // No rule tells more successors apart. A new version only adds to them.
  std::size_t count = 1;
  for (const LifecycleRule& rule : scope_.lifecycle.rules) {
    if (rule.is_enabled && key.name.starts_with(rule.filter.prefix.value_or("")))
      count = std::max<std::size_t>(count, rule.kept_noncurrent_count.value_or(0) + 1);
  }
  Status status;
  TaskScope checks;
  for (const ListEntry& entry : std::span(history).first(index).last(std::min(count, index)))
    checks.spawn(check_successor(make_entry_key(key, entry), *entry.history_id, status));
  co_await checks.join_all();
  co_return status;
}

Task<> ExpiryPass::check_successor(ObjectKey key, VersionId history_id, Status& status) {
  const Status settlement =
      co_await settle_key(context_, key, [](const WriteRecord&) { return true; });
  const Result<WriteRecord> record =
      settlement ? co_await objects_->get_record(key) : Failure(settlement.error());
  if (!record && !has_error_code(record, ErrorCode::kNotFound)) {
    status = Failure(record.error());
  } else if (!record || get_history_id(*record->version) != history_id) {
    status = make_error(ErrorCode::kAlreadyExists, "a client has removed a version of key={:?}",
                        key.name);
  }
}

Task<Result<std::vector<ListEntry>>> ExpiryPass::list_history(ObjectKey key) {
  std::vector<ListEntry> versions;
  ListQuery query{.bucket = key.bucket,
                  .prefix = key.name + '\0',
                  .kind = KeyKind::kVersion,
                  .group = get_group_of_key(*connection_.get_map(), key)};
  for (bool is_truncated = true; is_truncated; query.start_after = versions.back().name) {
    const Result<ListPage> page = co_await list_objects(connection_, *objects_, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    if (page->entries.empty()) break;
    versions.insert(versions.end(), page->entries.begin(), page->entries.end());
    is_truncated = page->is_truncated;
  }
  sort_from_latest(versions);
  co_return versions;
}

ExpiryPass::ExpirationFinder ExpiryPass::make_version_finder(std::string_view name,
                                                             const std::vector<ListEntry>& versions,
                                                             std::size_t index) const {
  return [this, name, &versions, index](const TagMap* tags) -> std::optional<Expiration> {
    const ListEntry& entry = versions[index];
    const LifecycleSubject subject{name, entry.size, entry.modification_time, tags};
    if (index > 0)
      return evaluator_.find_noncurrent_expiration(subject, versions[index - 1].modification_time,
                                                   index - 1);
    if (versions.size() > 1 || !entry.extension->is_delete_marker) return std::nullopt;
    return evaluator_.find_marker_expiration(subject);
  };
}

Task<bool> ExpiryPass::is_candidate(ObjectKey key, const ExpirationFinder& find_expiration) {
  const WallTime now = connection_.get_clock().get_time();
  if (!has_expired(find_expiration(nullptr), now)) co_return false;
  co_await runtime_.get_scheduler().wait_for_turn(WorkClass::kMaintenance, 1);
  const auto shard = scope_.shards.find(get_group_of_key(*connection_.get_map(), key));
  if (shard == scope_.shards.end()) co_return false;
  const auto write = co_await store_.fetch_highest_version(shard->second, key);
  if (!write) record_outcome(Failure(write.error()));
  if (!write || !*write) co_return false;
  const ObjectAttributes& attributes = (*write)->record.version->attributes;
  const TagMap tags = parse_tags(attributes);
  co_return has_expired(find_expiration(&tags), now) &&
      (key.kind != KeyKind::kVersion || check_lock_allows_removal(*attributes.lock, {now}));
}

Task<Result<WriteCondition>> ExpiryPass::prepare_deletion(ObjectKey key, const ListEntry& entry,
                                                          ExpirationFinder find_expiration) {
  if (!scope_.is_current()) co_return make_condition_error();
  co_await wait_for_throttle(throttle_.deletion_time, kDeletionInterval);
  const Result<WallTime> now = co_await read_cluster_time(connection_, std::move(key));
  DODECA_CO_RETURN_IF_ERROR(now);
  if (!scope_.is_current() ||
      !has_expired(find_expiration(nullptr), connection_.get_clock().get_time()))
    co_return make_condition_error();
  if (!has_expired(find_expiration(nullptr), *now))
    co_return make_error(ErrorCode::kUnavailable,
                         "the clock of this node is ahead of the other owners");
  co_return [this, &entry, find_expiration = std::move(find_expiration),
             now = *now](const ObjectAttributes* attributes) {
    if (attributes == nullptr || attributes->etag != entry.etag ||
        attributes->modification_time != entry.modification_time)
      return false;
    const TagMap tags = parse_tags(*attributes);
    return scope_.is_current() && has_expired(find_expiration(&tags), now);
  };
}

Task<Status> ExpiryPass::confirm_rules() {
  DODECA_CO_RETURN_IF_ERROR(co_await connection_.refresh_map(runtime_.get_time() + kRetryTimeout));
  if (!scope_.is_current()) co_return make_condition_error();
  co_return Status{};
}

Task<> ExpiryPass::wait_for_throttle(TimePoint& next_time, Duration interval) {
  const TimePoint time = std::max(next_time, runtime_.get_time());
  next_time = time + interval;
  return runtime_.sleep_until(time);
}

// A deletion is refused if a client has changed, locked or deleted its object meanwhile.
void ExpiryPass::record_outcome(const Status& status) {
  if (status) {
    ++deletion_count_;
    return;
  }
  const ErrorCode code = status.error().code;
  if (code != ErrorCode::kConditionFailed && code != ErrorCode::kPermissionDenied &&
      code != ErrorCode::kNotFound)
    last_failure_ = status;
}

}  // namespace dodeca
