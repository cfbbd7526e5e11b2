#pragma once

#include "simulation/cluster/checkers/availability_checker.h"
#include "simulation/cluster/checkers/durability_checker.h"
#include "simulation/cluster/checkers/map_checker.h"

namespace dodeca {

// A bootstrapped cluster with a workload and every checker. Violations go to `report`.
class CheckedCluster : public SimulatedCluster {
 public:
  CheckedCluster(std::uint64_t seed, ClusterOptions options, WorkloadOptions workload_options = {},
                 double disk_copy_probability = 0.01);
  ~CheckedCluster();

  // Runs one operation to its end, and returns whether it succeeded.
  bool run_operation(Operation operation);
  // Stops the workload, and checks what must hold once the faults have ended: the cluster converges
  // without an operator, every operation succeeds, every stripe has 12 pieces, the audit passes and
  // the history is linearizable. With a short max_write_duration, all garbage is collected too.
  void check_final_state();
  DurabilityChecker& get_durability_checker() { return durability_checker_; }

  DamageTracker damage{*this};
  MapChecker map_checker{*this};
  Workload workload;

 private:
  void observe_operation(const Operation& operation, const Status& status);
  void wait_for_convergence();
  void wait_for_check(Status (*check)(SimulatedCluster&), const char* goal);
  void check_operations_succeed();
  void check_audit();

  DurabilityChecker durability_checker_;
  AvailabilityChecker availability_checker_{*this, damage};
};

}  // namespace dodeca
