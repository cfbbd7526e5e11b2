#pragma once

#include "node/reconciliation/record_puller.h"
#include "node/repair/piece_repairer.h"

namespace dodeca {

// Copies the writes that a finished copy has missed while its switch was held, within the throttle.
// After the switch they would be moved without it.
class CopyRefresher {
 public:
  // Longer than the leader needs for a switch that nothing holds.
  static constexpr Duration kCopyLifetime = 5s;

  CopyRefresher(ClusterConnection& connection, Store& store, RecordPuller& puller,
                PieceRepairer& repairer)
      : connection_(connection), store_(store), puller_(puller), repairer_(repairer) {}

  // Requires: `shard` is kCopied. Withdraws the copy whenever it is older than kCopyLifetime,
  // refreshes it once the map allows its switch, and then calls `observer`. It never completes.
  Task<> run_refreshes(ShardState& shard, const std::function<void()>& observer);

 private:
  // The sums over the shards that are being refreshed, which share the node's throttle.
  struct Progress {
    std::uint64_t initial_moved_bytes = 0;
    std::uint64_t initial_backlog_bytes = 0;
    std::uint64_t arrived_bytes = 0;  // Written by clients since then.
    bool has_diverged = false;
  };
  struct Backlog {
    std::uint64_t byte_count = 0;
    bool is_empty = true;
  };

  Task<Status> copy_backlog(ShardState& shard);
  Task<Result<Backlog>> measure_backlog(ShardId shard);
  std::shared_ptr<Progress> join_progress();
  bool is_converging(const Progress& progress) const;

  ClusterConnection& connection_;
  Runtime& runtime_ = connection_.get_runtime();
  Store& store_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  std::weak_ptr<Progress> progress_;
};

}  // namespace dodeca
