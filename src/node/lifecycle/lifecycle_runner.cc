#include "node/lifecycle/lifecycle_runner.h"

#include "cluster/clock_round.h"
#include "common/log.h"
#include "map/settings.h"

namespace dodeca {
namespace {

constexpr Duration kMaxPollInterval = 1min;
constexpr int kRetriesPerDay = 24;

}  // namespace

LifecycleRunner::LifecycleRunner(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection), store_(store), table_(table) {
  task_.spawn(run_passes());
}

Task<> LifecycleRunner::run_passes() {
  Runtime& runtime = connection_.get_runtime();
  const auto get_day_length = [this] {
    return parse_settings(connection_.get_map()->header).lifecycle_day_length;
  };
  const auto get_interval = [&] { return std::min(get_day_length() / 10, kMaxPollInterval); };
  while (true) {
    // A change of the setting takes effect at once.
    for (const TimePoint start_time = runtime.get_time();
         runtime.get_time() < start_time + get_interval();) {
      // A temporary pointer in the next statement would hold the map during the wait.
      const Epoch epoch = connection_.get_map()->epoch;
      co_await connection_.get_map_history().wait_for_epoch(epoch + 1, start_time + get_interval());
    }
    std::vector<std::string> names;
    std::map<BucketId, Coverage> coverages;
    for (const auto& [name, bucket] : connection_.get_map()->buckets) {
      if (bucket.configuration_revision == 0) continue;
      if (find_rules(name)) names.push_back(name);
      coverages.insert(coverages_.extract(bucket.id));
    }
    coverages_ = std::move(coverages);
    // The node's own clock must not delay its passes. After a failure, the last samples count.
    if (!names.empty())
      std::ignore =
          co_await read_cluster_time(connection_, {{}, std::to_string(runtime.generate_random())});
    for (std::string& name : names) task_.spawn(run_due_pass(std::move(name), get_day_length()));
  }
}

SectionCache::Pointer<LifecycleSection> LifecycleRunner::find_rules(
    const std::string& bucket_name) {
  return sections_
      .find_section<LifecycleSection>(
          connection_.get_map(), connection_.get_map_history().get_configurations(), bucket_name)
      .value_or(nullptr);
}

Task<> LifecycleRunner::run_due_pass(std::string bucket_name, Duration day_length) {
  Runtime& runtime = connection_.get_runtime();
  const auto lifecycle = find_rules(bucket_name);
  if (!lifecycle) co_return;
  const ConfigurationId id = get_configuration_id(connection_.get_map()->buckets.at(bucket_name));
  if (running_buckets_.contains(id.bucket)) co_return;
  const std::int64_t day = connection_.get_clock().get_time().time_since_epoch() / day_length;
  Coverage& coverage = coverages_[id.bucket];
  if (coverage.revision != id.revision || coverage.day != day ||
      coverage.expiry_time <= runtime.get_time())
    coverage = {id.revision, day};
  std::map<GroupId, ShardId> shards = list_own_shards();
  std::erase_if(shards,
                [&](const auto& entry) { return !coverage.groups.insert(entry.first).second; });
  if (shards.empty()) co_return;

  const auto is_current = [this, id, day_length] {
    return connection_.get_map_history().get_configurations().contains(id) &&
           parse_settings(connection_.get_map()->header).lifecycle_day_length == day_length;
  };
  ExpiryPass pass(connection_, store_, throttle_,
                  {id.bucket, *lifecycle, day_length, std::move(shards), is_current});
  running_buckets_.insert(id.bucket);
  const Status status = co_await pass.run_scans();
  running_buckets_.erase(id.bucket);
  if (pass.get_deletion_count() > 0)
    log_info("lifecycle of bucket={} has expired deletion_count={} objects, versions and uploads",
             bucket_name, pass.get_deletion_count());
  if (status) co_return;
  log_warning("lifecycle of bucket={} is incomplete, and is repeated: {}", bucket_name,
              status.error().message);
  coverages_[id.bucket].expiry_time = runtime.get_time() + day_length / kRetriesPerDay;
}

// One slot of each group is responsible, so the work is spread evenly, and waits for a stopped
// owner.
std::map<GroupId, ShardId> LifecycleRunner::list_own_shards() const {
  std::map<GroupId, ShardId> shards;
  for (const auto& [group, shard] : table_.get_states()) {
    if (shard->role == ShardRole::kOwner && shard->is_synced() &&
        shard->id.slot == to_integer(group) % kSlotCount)
      shards[group] = shard->id;
  }
  return shards;
}

}  // namespace dodeca
