#pragma once

#include "node/services/service_context.h"

namespace dodeca {

// Deletes the tails whose heads are gone, and the expired pins, in the groups of which this node
// owns slot 0. It also answers the collectors of other nodes for its heads.
class TailCollector {
 public:
  explicit TailCollector(const ServiceContext& node);

  void stop_collection() { collection_task_.cancel_all(); }

 private:
  Task<> run_collection();
  Task<> run_pass();
  Task<> collect_key(VersionSummary summary);

  const ServiceContext& node_;
  bool has_tails_ = false;  // In the last pass.
  TaskScope handlers_;
  TaskScope collection_task_;
};

}  // namespace dodeca
