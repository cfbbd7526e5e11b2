#include "command/admin_client.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 1s;

// Asks the monitors in the quorum, because the leader does not know their versions. The version of
// one that does not answer within kProbeTimeout stays empty.
Task<> fetch_monitor_versions(RpcClient& rpc_client, std::vector<MonitorStatus>& monitors) {
  std::vector<std::pair<MonitorStatus*, Future<Result<ProbeResponse>>>> calls;
  for (MonitorStatus& monitor : monitors) {
    if (!monitor.is_in_quorum) continue;
    calls.emplace_back(&monitor, rpc_client.call(monitor.address, ProbeRequest{}, kProbeTimeout));
  }
  for (auto& [monitor, future] : calls) {
    const Result<ProbeResponse> response = co_await future;
    if (response && response->monitor == monitor->id) monitor->version = response->version;
  }
}

}  // namespace

Commands make_status_commands() {
  return {make_admin_command(
      "status", "Show the cluster's health", "--config cluster/admin.toml", {},
      [](AdminClient& client, const Arguments&) {
        return client.call_leader(GetStatusRequest{}).map([&](ClusterStatus status) {
          client.run_task(
              fetch_monitor_versions(client.get_connection().get_rpc_client(), status.monitors));
          return make_status_report(status);
        });
      })};
}

}  // namespace dodeca
