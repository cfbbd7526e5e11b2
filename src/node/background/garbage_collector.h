#pragma once

#include "node/reconciliation/record_puller.h"

namespace dodeca {

// If the stored mark of `shard` is below the group's checkpoint, removes its records, which may
// include a version whose tombstone is collected everywhere else, and ends its ownership. An owner
// that has lost the mark only to an index rebuild removes just such records, and keeps its
// ownership.
Task<Status> discard_unmarked_records(ClusterConnection& connection, Store& store,
                                      ShardTable& table, RecordPuller& puller, ShardState& shard);

// The node's part of docs/garbage-collection.md: takes part in checkpoints, and removes what the
// map has made garbage.
class GarbageCollector {
 public:
  GarbageCollector(ClusterConnection& connection, Store& store, ShardTable& table,
                   RecordPuller& puller)
      : connection_(connection), store_(store), table_(table), puller_(puller) {}

  // Starts the removals that are due. Runs before each heartbeat.
  void start_removals();
  // Does the same for the shards that a map has affected.
  void handle_role_update(const RoleUpdate& update);
  void start_attempts(const std::vector<CheckpointAttempt>& attempts);
  GarbageReport make_report() const;

  // Waits until a summary of the shard would list nothing that the group's checkpoint collects, and
  // everything that request.checkpoint_epoch requires.
  Task<Status> prepare_summary(const GetSummaryRequest& request);

 private:
  bool has_due_records(const ShardState& shard) const;
  bool has_due_blobs(const ShardState& shard) const;
  void start_bucket_drops();
  void start_collection(ShardState& shard);
  Task<> collect_shard(ShardState& shard);
  Task<> run_attempt(ShardState& shard, Epoch epoch);
  Task<Status> store_checkpoint(ShardState& shard, Epoch epoch);
  Task<> wait_for_catch_up();
  Task<> drop_deleted_buckets();

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RecordPuller& puller_;
  Notifier collection_finished_;
  Epoch dropped_bucket_epoch_ = 0;  // The buckets deleted up to this epoch are dropped.
  TaskScope bucket_tasks_;
};

}  // namespace dodeca
