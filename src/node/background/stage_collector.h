#pragma once

#include "node/shard_table.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// Ends the revisions and completions that stay staged, because their links would keep the space of
// deleted objects until a checkpoint.
class StageCollector {
 public:
  // The owner of slot 0 acts after kMinStageAge, and each further one kSlotDelay later.
  static constexpr Duration kMinStageAge = 2min;
  static constexpr Duration kSlotDelay = 5s;

  StageCollector(ClusterConnection& connection, Store& store, ShardTable& table);
  ~StageCollector() { table_.set_link_observer({}); }

  void stop_collection() { tasks_.cancel_all(); }

 private:
  struct Stage {
    ShardId shard;
    TimePoint due_time;
    int failure_count = 0;
  };

  void observe_link(ShardId shard, const LinkChange& change);
  // Finds the stages that earlier processes have stored.
  Task<> load_stages();
  Task<> load_shard_stages(ShardId shard);
  Task<> run_collection();
  // Returns the delay before the next attempt, if one is needed.
  Task<std::optional<Duration>> collect_stage(WriteId id, Stage& stage);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  ReadContext context_{connection_};
  std::map<WriteId, Stage> stages_;
  Notifier stage_added_;
  TaskScope tasks_;
};

}  // namespace dodeca
