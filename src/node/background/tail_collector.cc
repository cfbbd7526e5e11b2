#include "node/background/tail_collector.h"

#include "cluster/anchor_check.h"
#include "cluster/clock_round.h"
#include "cluster/setting_timer.h"
#include "common/log.h"
#include "common/rare_path.h"
#include "map/key_description.h"
#include "map/settings.h"
#include "object/write/two_round_write.h"
#include "protocol/tail_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kPassInterval = 30s;
// Spares the index of a node that has no tails.
constexpr Duration kEmptyPassInterval = 5min;
// Limits a node to 50 checks per second of tails that are in use.
constexpr Duration kCheckInterval = 20ms;
constexpr std::size_t kScanPageSize = 256;

Task<Result<CheckAnchorResponse>> check_anchor(const ServiceContext& node,
                                               CheckAnchorRequest request) {
  const auto look_up_anchor = [&](ShardState& shard) -> Result<CheckAnchorResponse> {
    const Result<bool> is_in_use = node.store.is_blob_in_use(shard.id, request.anchor);
    DODECA_RETURN_IF_ERROR(is_in_use);
    return CheckAnchorResponse{shard.is_synced(), *is_in_use};
  };
  co_return co_await node.run_fenced_lookup(request.header, look_up_anchor);
}

}  // namespace

TailCollector::TailCollector(const ServiceContext& node) : node_(node) {
  node_.server.register_handler<CheckAnchorRequest>(
      handlers_, [&node](CheckAnchorRequest request) { return check_anchor(node, request); });
  collection_task_.spawn(run_collection());
}

Task<> TailCollector::run_collection() {
  ClusterConnection& connection = node_.connection;
  while (true) {
    co_await sleep_for_setting(connection, [this](const Settings& settings) {
      return std::min(has_tails_ ? kPassInterval : kEmptyPassInterval, settings.max_write_duration);
    });
    if (connection.get_map()->header.feature_version >= kFeatureVersion4) co_await run_pass();
  }
}

Task<> TailCollector::run_pass() {
  std::vector<std::pair<GroupId, VersionSummary>> page;
  std::string first_name;
  has_tails_ = false;
  do {
    const Status status = co_await node_.store.run_lookups([&] {
      page.clear();
      return node_.store.scan_version_summaries(
          kTailBucket, KeyKind::kObject, first_name,
          [&](GroupId group, VersionSummary&& summary) {
            page.emplace_back(group, std::move(summary));
            return page.size() < kScanPageSize;
          },
          [&](GroupId group, std::string name) {
            page.emplace_back(group,
                              VersionSummary{.index_name = std::move(name), .is_tombstone = true});
            return page.size() < kScanPageSize;
          });
    });
    if (!status) co_return;
    for (auto& [group, summary] : page) {
      first_name = summary.index_name + '\0';
      has_tails_ |= !summary.is_tombstone;
      if (!summary.is_tombstone && node_.table.is_owner({group, 0}))
        co_await collect_key(std::move(summary));
    }
    co_await node_.connection.get_runtime().yield_to_event_loop();
  } while (page.size() == kScanPageSize);
}

Task<> TailCollector::collect_key(VersionSummary summary) {
  Runtime& runtime = node_.connection.get_runtime();
  ObjectKey key{kTailBucket, std::move(summary.index_name)};
  const std::optional<TailId> tail = parse_tail_key(key);
  if (!tail) co_return;
  if (!tail->index) {
    const auto is_expired = [&](WallTime now) {
      return std::chrono::abs(now - summary.modification_time) >=
             parse_settings(node_.connection.get_map()->header).max_write_duration;
    };
    // The deletion fails at worst the write of the head, so this may trust the median clock.
    if (!is_expired(runtime.get_wall_time())) co_return;
    const Result<WallTime> now = co_await read_cluster_time(node_.connection, key);
    if (!now || !is_expired(*now)) co_return;
    count_rare_path("owner deletes an expired pin");
  } else if (co_await check_anchor_released(node_.connection, *tail)) {
    count_rare_path("owner deletes a released tail");
    log_info("deleting a released tail: key={:?} tail_index={} size={}",
             describe_key(*node_.connection.get_map(), tail->head_key), *tail->index, summary.size);
  } else {
    co_return co_await runtime.sleep_for(kCheckInterval);
  }
  // The next pass repeats a deletion that has failed, or that a late write has undone.
  TwoRoundWrite deletion(node_.connection, std::move(key));
  std::ignore = co_await deletion.commit_tombstone();
}

}  // namespace dodeca
