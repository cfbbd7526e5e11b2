#include "simulation/cluster/checkers/credential_checker.h"

namespace dodeca {
namespace {

constexpr const char* kSecretKey = "simulated-secret-key";

}  // namespace

Status import_checked_key(SimulatedCluster& cluster) {
  DODECA_RETURN_IF_ERROR(cluster.call_leader(ImportKeyRequest{"CHECKED", kSecretKey}));
  return {};
}

void check_disks_lack_secret(SimulatedCluster& cluster) {
  for (const Machine* machine : cluster.get_nodes()) {
    if (machine->node == nullptr) continue;
    for (const std::string& name : machine->disk->list_file_names()) {
      if (name.find("map.") == std::string::npos ||
          machine->disk->read_file(name).get_view().find(kSecretKey) == std::string_view::npos) {
        continue;
      }
      cluster.report.add_violation("file={} of node={} contains a secret key", name, machine->name);
    }
  }
}

}  // namespace dodeca
