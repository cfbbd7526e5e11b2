#pragma once

#include "node/piece_repairer.h"
#include "node/record_puller.h"

namespace dodeca {

// Brings each shard to the state that the map requires. Every case (a start, a new slot, an old or
// empty disk, a lease barrier, missed writes) is the same two steps: pull the records, then repair
// the pieces. Only the required sources differ.
class Reconciler {
 public:
  Reconciler(ClusterConnection& connection, Store& store, ShardTable& table, RecordPuller& puller,
             PieceRepairer& repairer);

  // Runs in the map observer, after ShardTable::update_roles.
  void handle_map_change(const std::vector<ShardState*>& created_states);
  // Sets the fields of `request` that describe the shards, under the present map.
  void fill_report(HeartbeatRequest& request) const;
  // `observer` runs when a shard has made progress that the leader waits for.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

 private:
  bool is_catch_up_due(const ShardState& shard, const ClusterMap& map) const;
  static bool is_barrier_due(const ShardState& shard, const ClusterMap& map);
  bool is_pass_due(const ShardState& shard) const;
  std::uint64_t count_backlog_pieces(const ShardState& shard) const;

  Task<> run_required_passes(ShardState& shard);
  Task<Status> run_catch_up_pass(ShardState& shard);
  Task<Status> run_barrier_pass(ShardState& shard);
  Task<Status> run_copy_pass(ShardState& shard);
  Task<Status> advance_marks(ShardState& shard, bool is_filled);

  Task<> run_anti_entropy(ShardState& shard);
  // Compares with the first owner that answers, in steps of `slot_step` around the ring. Returns
  // whether the nearest one that is up has the same records.
  Task<bool> compare_with_neighbor(ShardState& shard, int slot_step);
  Task<> repair_backlog(ShardState& shard);

  ClusterConnection& connection_;
  Runtime& runtime_;
  Store& store_;
  ShardTable& table_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  Semaphore concurrent_copies_{2};
  Epoch barrier_epoch_ = 0;
  TimePoint barrier_start_time_;
  std::function<void()> observer_;
};

}  // namespace dodeca
