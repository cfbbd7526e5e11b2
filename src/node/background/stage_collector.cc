#include "node/background/stage_collector.h"

#include "object/consensus/commands/withdrawal.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxStageCount = 16'384;
constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryDelay = 1min;
constexpr int kMaxFailureCount = 4;

}  // namespace

StageCollector::StageCollector(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection), store_(store), table_(table) {
  table_.set_link_observer(
      [this](ShardId shard, const LinkChange& change) { observe_link(shard, change); });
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
