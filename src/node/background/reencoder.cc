#include "node/background/reencoder.h"

#include "cluster/setting_timer.h"
#include "common/log.h"
#include "map/availability.h"
#include "map/key_description.h"
#include "map/settings.h"
#include "node/services/reencoding_space.h"
#include "object/tails/reencoding.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr Duration kMaxPassInterval = 10min;
// Limits the scan of a node to 1,280 records per second.
constexpr std::size_t kScanPageSize = 64;
constexpr Duration kPageInterval = 50ms;
// Afterwards, an object waits for the next start of the node.
constexpr int kMaxFailureCount = 8;

}  // namespace

Reencoder::Reencoder(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection), store_(store), table_(table) {
  task_.spawn(run_passes());
}

Task<> Reencoder::run_passes() {
  while (true) {
    co_await sleep_for_setting(connection_, [](const Settings& settings) {
      return std::min(settings.reencode_delay, kMaxPassInterval);
    });
    std::erase_if(cursors_,
                  [this](const auto& entry) { return !table_.is_owner({entry.first, 0}); });
    for (const ShardId shard : store_.list_shards()) {
      if (shard.slot == 0 && is_cluster_ready(shard.group))
        co_await advance_cursor(shard, cursors_[shard.group]);
    }
  }
}

// It competes with no repair or move of its group, and takes no space from a cluster that fills.
bool Reencoder::is_cluster_ready(GroupId group) const {
  const MapPointer map = connection_.get_map();
  const StoreUsage usage = store_.get_usage();
  return map->header.feature_version >= kFeatureVersion4 && table_.is_owner({group, 0}) &&
         map->header.rebalance_state == RebalanceState::kIdle &&
         get_available_slots(*map, group) == SlotSet::make_full() &&
         usage.used_bytes < get_reencoding_limit(usage);
}

// The owners reserve space for one tail at a time, so this checks the node's share of all of them.
Status Reencoder::check_space(const WriteRecord& record) const {
  const std::uint64_t size = record.get_object_size() / kDataSlotCount *
                             store_.list_shards().size() / connection_.get_map()->groups.size();
  return ReencodingSpace().reserve_bytes(record.id, size, store_.get_usage(), {});
}

Task<> Reencoder::advance_cursor(ShardId shard, Cursor& cursor) {
  Runtime& runtime = connection_.get_runtime();
  while (true) {
    const WallTime end_time =
        runtime.get_wall_time() - parse_settings(connection_.get_map()->header).reencode_delay;
    const auto page = co_await store_.run_lookups(
        [&] { return store_.list_writes(shard, cursor.next_id, kScanPageSize); });
    if (!page) co_return;
    for (const WriteSummary& write : *page) {
      if (std::cmp_greater_equal(write.id.timestamp_us, end_time.time_since_epoch() / 1us) ||
          !is_cluster_ready(shard.group)) {
        co_return;
      }
      if (!co_await process_write(shard, write.id) && ++cursor.failure_count < kMaxFailureCount)
        co_return;
      cursor = {increment_id(write.id)};
    }
    if (page->size() < kScanPageSize) co_return;
    co_await runtime.sleep_for(kPageInterval);
  }
}

Task<> Reencoder::follow_rate_setting() {
  while (true) {
    limiter_.set_rate(parse_settings(connection_.get_map()->header).reencode_bytes_per_second);
    const Epoch next_epoch = connection_.get_map()->epoch + 1;
    co_await connection_.get_map_history().wait_for_epoch(next_epoch, TimePoint::max());
  }
}

Task<> Reencoder::pace_bytes(std::uint64_t byte_count) {
  TaskScope scope;
  scope.spawn(follow_rate_setting());
  co_await limiter_.acquire_bytes(byte_count);
}

Task<bool> Reencoder::process_write(ShardId shard, WriteId id) {
  const auto write = co_await store_.fetch_write(shard, id);
  if (!write || !*write) co_return write.has_value();
  const WriteRecord& record = (*write)->record;
  if (!record.version || !is_reencodable(*connection_.get_map(), record) || has_long_runs(record)) {
    co_return true;
  }
  const ReencodingOptions options{.pace_bytes = std::bind_front(&Reencoder::pace_bytes, this)};
  Result<Version> version = check_space(record).map([] { return Version(); });
  if (version) version = co_await reencode_object(connection_, record, options);
  const std::string name = describe_key(*connection_.get_map(), record.key);
  if (version) {
    log_info("re-encoded key={:?} size={}", name, record.get_object_size());
  } else if (version.error().code != ErrorCode::kNotFound) {
    log_warning("key={:?} keeps its layout for now: {}", name, version.error().message);
    // Nodes that have refused each other must not begin together again.
    if (version.error().code == ErrorCode::kNoSpace) {
      Runtime& runtime = connection_.get_runtime();
      const Duration timeout = ReencodingSpace::kReservationTimeout;
      co_await runtime.sleep_for(timeout + Duration(runtime.generate_random() % timeout.count()));
    }
    co_return false;
  }
  co_return true;
}

}  // namespace dodeca
