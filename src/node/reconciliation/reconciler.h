#pragma once

#include "node/reconciliation/anti_entropy.h"
#include "node/reconciliation/copy_refresher.h"

namespace dodeca {

// Brings each shard to the state that the map requires. Every case (a start, a new slot, an old or
// empty disk, a lease barrier, missed writes) is the same two steps: pull the records, then repair
// the pieces. Only the required sources differ.
class Reconciler {
 public:
  Reconciler(ClusterConnection& connection, Store& store, ShardTable& table, RecordPuller& puller,
             PieceRepairer& repairer);

  // Runs in the map observer, after ShardTable::update_roles.
  void handle_role_update(const RoleUpdate& update);
  // Sets the fields of `request` that describe the shards, under the present map.
  void fill_report(HeartbeatRequest& request) const;
  // `observer` runs when a shard has made progress that the leader waits for.
  void set_observer(std::function<void()> observer) { observer_ = std::move(observer); }

 private:
  static bool is_barrier_due(const ShardState& shard, const ClusterMap& map);
  bool is_pass_due(const ShardState& shard) const;
  // Returns whether a failed pass is a fault. A lease or a paused rebalance also fails passes.
  bool can_stall(const ShardState& shard) const;

  Task<> run_required_passes(ShardState& shard);
  Task<Status> run_owner_pass(ShardState& shard);
  Task<Status> run_catch_up_pass(ShardState& shard);
  Task<Status> run_barrier_pass(ShardState& shard);
  Task<Status> run_copy_pass(ShardState& shard);
  Task<Status> confirm_lost_versions(ShardState& shard);
  Task<Status> advance_marks(ShardState& shard, bool is_filled);

  Task<> exchange_barrier_digests(Epoch epoch);
  SlotSet get_other_barrier_owners(const ShardState& shard) const;
  // Returns those whose digest shows that they had no record, after the fence, that this one lacks.
  SlotSet find_equal_barrier_owners(const ShardState& shard) const;

  ClusterConnection& connection_;
  Runtime& runtime_;
  Store& store_;
  ShardTable& table_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  AntiEntropy anti_entropy_;
  CopyRefresher refresher_{connection_, store_, puller_, repairer_};
  Semaphore concurrent_copies_{4};
  // On a node that lacks CPU time, a barrier lasts for its round trips divided by this number.
  Semaphore concurrent_barrier_pulls_{128};
  // Each running pass of an owner holds a copy, which also its cancellation releases.
  std::shared_ptr<int> owner_pass_token_ = std::make_shared<int>();
  std::size_t barrier_proof_budget_ = 0;  // The proofs that the present barrier may still repeat.
  Epoch barrier_epoch_ = 0;
  // When the shards that the exchange has left open start to pull. Empty during the exchange.
  std::optional<TimePoint> barrier_pull_time_;
  Notifier barrier_exchanged_;
  std::function<void()> observer_;
  TaskScope barrier_exchange_;
};

}  // namespace dodeca
