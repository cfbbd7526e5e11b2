#pragma once

#include <gmock/gmock.h>

#include "cluster/inspection.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Requests and operator commands without the workload, for scenarios beyond the guarantees.
class ScriptedCluster : public SimulatedCluster {
 public:
  explicit ScriptedCluster(ClusterOptions options, std::uint64_t seed = 1)
      : SimulatedCluster(seed, std::move(options)) {
    EXPECT_TRUE(bootstrap_cluster());
  }
  ~ScriptedCluster() { EXPECT_EQ(report.violation, ""); }

  ObjectKey make_key(std::string name) const { return {get_bucket(), std::move(name)}; }
  Status put_object(const std::string& name, std::size_t size);
  Status delete_object(const std::string& name);
  // Verifies the first rows, and returns the size of the object.
  Result<std::uint64_t> read_object(const std::string& name);
  Result<std::vector<std::string>> list_names();
  AuditReport run_audit();

  ClusterStatus get_status() { return call_leader(GetStatusRequest{}).value(); }
  // Returns a check with an empty code if the status has none with `code`.
  HealthCheck get_health_check(std::string_view code);
  bool wait_for_all_pieces(Duration timeout);
  Result<ChangeResponse> change_node(NodeAction action, const Machine& node) {
    return call_leader(ChangeNodeRequest{action, node.name});
  }
};

}  // namespace dodeca
