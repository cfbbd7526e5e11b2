#include "node/background/stage_collector.h"

#include "object/consensus/commands/withdrawal.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxStageCount = 16'384;
constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryDelay = 1min;
constexpr Duration kLoadDelay = 10s;  // The catch-up comes first.
// Limits the scan after a start to 1,280 records per second.
constexpr std::size_t kScanPageSize = 64;
constexpr Duration kPageInterval = 50ms;
constexpr int kMaxFailureCount = 4;

}  // namespace

StageCollector::StageCollector(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection), store_(store), table_(table) {
  table_.set_link_observer(
      [this](ShardId shard, const LinkChange& change) { observe_link(shard, change); });
  tasks_.spawn(load_stages());
  tasks_.spawn(run_collection());
}

void StageCollector::observe_link(ShardId shard, const LinkChange& change) {
  if (!change.is_staged) {
    stages_.erase(change.id);
  } else if (stages_.size() < kMaxStageCount) {
    const TimePoint now = connection_.get_runtime().get_time();
    stages_.try_emplace(change.id, Stage{shard, now + kMinStageAge + shard.slot * kSlotDelay});
    stage_added_.notify_all();
  }
}

Task<> StageCollector::load_stages() {
  const std::vector<ShardId> shards = store_.list_shards();
  co_await connection_.get_runtime().sleep_for(kLoadDelay);
  for (const ShardId shard : shards) co_await load_shard_stages(shard);
}

Task<> StageCollector::load_shard_stages(ShardId shard) {
  const ShardStatus* status = store_.find_shard(shard.group);
  GarbageWrite first;
  // Clients can add tombstones faster than the scan passes them.
  for (std::uint64_t page_count =
           status != nullptr ? (status->garbage_records.count + kScanPageSize - 1) / kScanPageSize
                             : 0;
       page_count > 0; --page_count) {
    std::vector<WriteId> ids;
    const auto page = co_await store_.run_lookups([&] {
      ids.clear();
      auto writes = store_.list_garbage_writes(shard, first, kScanPageSize);
      for (const GarbageWrite& garbage : writes.value_or(std::vector<GarbageWrite>())) {
        const auto write = store_.find_write(shard, garbage.id).value_or(std::nullopt);
        if (write && !write->record.version && has_linked_blobs(write->record))
          ids.push_back(garbage.id);
      }
      return writes;
    });
    if (!page || page->empty()) co_return;
    for (const WriteId& id : ids) observe_link(shard, {id, /*is_staged=*/true});
    first = {page->back().epoch, increment_id(page->back().id)};
    co_await connection_.get_runtime().sleep_for(kPageInterval);
  }
}

Task<> StageCollector::run_collection() {
  Runtime& runtime = connection_.get_runtime();
  while (true) {
    while (stages_.empty()) co_await stage_added_.wait();
    co_await runtime.sleep_for(kPollInterval);
    for (auto entry = stages_.begin(); entry != stages_.end();) {
      auto [id, stage] = *entry;
      if (stage.due_time <= runtime.get_time()) {
        stages_.erase(entry);
        if (const std::optional<Duration> delay = co_await collect_stage(id, stage)) {
          stage.due_time = runtime.get_time() + *delay;
          stages_.try_emplace(id, stage);
        }
      }
      entry = stages_.upper_bound(id);
    }
  }
}

Task<std::optional<Duration>> StageCollector::collect_stage(WriteId id, Stage& stage) {
  if (!table_.is_owner(stage.shard)) co_return std::nullopt;
  auto write = co_await store_.fetch_write(stage.shard, id);
  if (!write || !*write || (*write)->record.version) co_return std::nullopt;
  WriteRecord& record = (*write)->record;
  const MapPointer map = connection_.get_map();
  // A gateway of release 0.3.0 ignores void writes. Behind the write horizon, a checkpoint is due.
  if (map->header.feature_version < kFeatureVersion4 ||
      record.begin_epoch < get_write_horizon(*map, stage.shard.group)) {
    co_return std::nullopt;
  }
  const GroupRoute route = make_route(connection_, record.key);
  if (map->epoch < record.begin_epoch ||
      (route.available_slots & route.counted_slots).size() < kWriteQuorum) {
    co_return kRetryDelay;
  }
  if (co_await finish_or_withdraw_write(context_, std::move(record)) ||
      ++stage.failure_count == kMaxFailureCount) {
    co_return std::nullopt;
  }
  co_return kRetryDelay;
}

}  // namespace dodeca
