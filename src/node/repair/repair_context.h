#pragma once

#include "node/repair/copy_verifier.h"
#include "node/repair/repair_budget.h"
#include "node/repair/space_refusal.h"

namespace dodeca {

// What the repairs of one node share.
struct RepairContext {
  Result<RepairCause> find_cause(ShardId shard) const {
    return find_repair_cause(*connection.get_map(), table, shard);
  }

  ClusterConnection& connection;
  Store& store;
  ShardTable& table;
  Runtime& runtime = connection.get_runtime();
  RepairBudget budget{runtime};
  CopyVerifier verifier{runtime, store};
  SpaceRefusal space_refusal;
  TrafficCounters traffic;
  std::map<NodeId, TimePoint> copy_times_by_source;  // When a move last stored a block of each.
};

}  // namespace dodeca
