#include "object/versions/version_expiry.h"

#include "common/log.h"
#include "object/versions/version_listing.h"

namespace dodeca {
namespace {

constexpr Duration kPollInterval = 5s;
constexpr Duration kMaxSweepInterval = 24h;
constexpr Duration kMaxRetryInterval = 1h;
constexpr std::size_t kConcurrentObjectCount = 8;

// One pass over the versions of one bucket.
class Sweep {
 public:
  Sweep(ClusterConnection& connection, ObjectClient& client, std::string bucket_name, Bucket bucket)
      : connection_(connection),
        client_(client),
        bucket_name_(std::move(bucket_name)),
        bucket_(std::move(bucket)) {}

  Task<Status> run();

 private:
  struct Removal {
    VersionEntry version;
    WallTime expiry_time;
  };
  // The object whose versions are being listed.
  struct ObjectState {
    std::optional<VersionEntry> marker;  // The latest version, if no other has remained so far.
    WallTime successor_time;
    std::uint64_t noncurrent_count = 0;
  };

  void add_version(const VersionEntry& version);
  void finish_object();
  std::optional<WallTime> find_expiry_time(const std::string& name) const;
  Task<> run_removals();
  Task<bool> remove_version(const Removal& removal);
  bool have_rules_changed() const;

  ClusterConnection& connection_;
  ObjectClient& client_;
  std::string bucket_name_;
  Bucket bucket_;
  std::string object_name_;
  ObjectState object_;
  std::map<std::string, std::vector<Removal>> removals_;  // Of the present page, by object.
  std::uint64_t removed_count_ = 0;
  Status last_failure_;
};

Task<Status> Sweep::run() {
  VersionQuery query{{bucket_.id}};
  for (bool is_truncated = true; is_truncated && !have_rules_changed();) {
    const Result<VersionPage> page = co_await list_versions(connection_, client_, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    for (const VersionEntry& version : page->entries) add_version(version);
    is_truncated = page->is_truncated;
    if (is_truncated) {
      query.objects.start_after = page->entries.back().name;
      query.start_after_version = page->entries.back().get_rank();
    } else {
      finish_object();
    }
    TaskScope workers;
    for (std::size_t count = 0; count < kConcurrentObjectCount; ++count)
      workers.spawn(run_removals());
    co_await workers.join_all();
  }
  if (removed_count_ > 0) {
    log_info("the lifecycle rules of bucket={} removed version_count={}", bucket_name_,
             removed_count_);
  }
  co_return last_failure_;
}

void Sweep::add_version(const VersionEntry& version) {
  if (version.name != object_name_) {
    finish_object();
    object_name_ = version.name;
    if (version.is_delete_marker()) object_.marker = version;
  } else {
    ++object_.noncurrent_count;
    if (const std::optional<WallTime> time = find_expiry_time(version.name)) {
      removals_[version.name].push_back({version, *time});
    } else {
      object_.marker.reset();
    }
  }
  object_.successor_time = version.modification_time;
}

void Sweep::finish_object() {
  const auto expires_marker = [this](const LifecycleRule& rule) {
    return rule.is_enabled && rule.expires_delete_markers && object_name_.starts_with(rule.prefix);
  };
  if (object_.marker && std::ranges::any_of(bucket_.lifecycle_rules, expires_marker)) {
    removals_[object_name_].push_back({*object_.marker});
  }
  object_ = {};
}

// Returns nothing unless the noncurrent version that was listed last has expired.
std::optional<WallTime> Sweep::find_expiry_time(const std::string& name) const {
  using std::chrono::days;
  const auto today = std::chrono::floor<days>(connection_.get_runtime().get_wall_time());
  for (const LifecycleRule& rule : bucket_.lifecycle_rules) {
    // As in S3, the time is rounded up to midnight UTC.
    const auto day =
        std::chrono::ceil<days>(object_.successor_time) + days(rule.noncurrent_day_count);
    if (rule.is_enabled && rule.noncurrent_day_count > 0 && name.starts_with(rule.prefix) &&
        object_.noncurrent_count > rule.kept_version_count && day <= today) {
      return WallTime(day);
    }
  }
  return std::nullopt;
}

// The removals of one object run one after the other, because they would preempt each other.
Task<> Sweep::run_removals() {
  while (!removals_.empty()) {
    const auto object = removals_.extract(removals_.begin());
    for (const Removal& removal : object.mapped()) {
      if (have_rules_changed() || !co_await remove_version(removal)) break;
    }
  }
}

// Returns false after a failure of the cluster.
Task<bool> Sweep::remove_version(const Removal& removal) {
  const VersionEntry& version = removal.version;
  if (version.is_latest) {
    // Removing the marker must not reveal a version that was locked, or that the page has missed.
    const Result<VersionPage> page = co_await list_versions(
        connection_, client_,
        {{bucket_.id, version.name, "", version.name, /*max_entry_count=*/1}, version.get_rank()});
    if (!page) last_failure_ = Failure(page.error());
    if (!page || (!page->entries.empty() && page->entries.front().name == version.name)) {
      co_return page.has_value();
    }
  }
  // A null version may have been replaced since the listing.
  const auto is_listed_version = [&version](const WriteRecord* record) {
    return record->version->attributes.etag == version.etag &&
           record->version->attributes.modification_time == version.modification_time;
  };
  const auto removed =
      co_await client_.change_version(make_version_key({bucket_.id, version.name}, version.id),
                                      {.condition = is_listed_version,
                                       .requires_newer_version = !version.is_latest,
                                       .earliest_time = removal.expiry_time});
  if (removed && *removed) ++removed_count_;
  if (removed || has_error_code(removed, ErrorCode::kLocked) ||
      has_error_code(removed, ErrorCode::kConditionFailed)) {
    co_return true;
  }
  last_failure_ = Failure(removed.error());
  co_return false;
}

bool Sweep::have_rules_changed() const {
  const MapPointer map = connection_.get_map();
  const auto entry = map->buckets.find(bucket_name_);
  return entry == map->buckets.end() || entry->second.id != bucket_.id ||
         entry->second.lifecycle_rules != bucket_.lifecycle_rules;
}

// Random intervals keep the gateways from sweeping together.
TimePoint draw_sweep_time(Runtime& runtime, Duration max_interval) {
  const std::int64_t permille = 500 + runtime.generate_random() % 501;
  return runtime.get_time() + max_interval * permille / 1000;
}

}  // namespace

Task<Status> expire_versions(ClusterConnection& connection, ObjectClient& client,
                             std::string bucket_name) {
  // A stale map could have a rule that was withdrawn.
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.fetch_recent_map(connection.get_runtime().get_time() + kPollInterval));
  const MapPointer map = connection.get_map();
  const auto entry = map->buckets.find(bucket_name);
  if (entry == map->buckets.end()) co_return Status{};
  Sweep sweep(connection, client, std::move(bucket_name), entry->second);
  co_return co_await sweep.run();
}

Task<> run_version_expiry(ClusterConnection& connection, ObjectClient& client) {
  struct Schedule {
    std::vector<LifecycleRule> rules;
    TimePoint sweep_time;
  };
  Runtime& runtime = connection.get_runtime();
  for (std::map<BucketId, Schedule> schedules;;) {
    co_await runtime.sleep_for(draw_sweep_time(runtime, kPollInterval) - runtime.get_time());
    const MapPointer map = connection.get_map();
    std::erase_if(schedules, [&](const auto& entry) {
      return !map->header.versioned_buckets.contains(entry.first);
    });
    for (const auto& [name, bucket] : map->buckets) {
      if (!map->header.versioned_buckets.contains(bucket.id)) continue;
      Schedule& schedule = schedules[bucket.id];
      if (schedule.rules == bucket.lifecycle_rules && runtime.get_time() < schedule.sweep_time)
        continue;
      Status status;
      if (std::ranges::any_of(bucket.lifecycle_rules, &LifecycleRule::is_enabled)) {
        status = co_await expire_versions(connection, client, name);
      }
      if (!status) {
        log_warning("the lifecycle rules of bucket={} failed: {}", name, status.error().message);
      }
      schedule = {bucket.lifecycle_rules,
                  draw_sweep_time(runtime, status ? kMaxSweepInterval : kMaxRetryInterval)};
    }
  }
}

}  // namespace dodeca
