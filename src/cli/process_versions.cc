#include "cli/process_versions.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 1s;

Task<> probe_monitors(RpcClient& rpc_client, std::vector<MonitorStatus>& monitors) {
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

void fetch_monitor_versions(AdminClient& client, std::vector<MonitorStatus>& monitors) {
  client.run_task(probe_monitors(client.get_connection().get_rpc_client(), monitors));
}

std::string format_versions(const ClusterStatus& status) {
  std::map<std::string, std::vector<std::string>> counts_by_version;
  const auto add_role = [&](const auto& processes, std::string_view noun) {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& process : processes) ++counts[process.version];
    counts.erase("");
    for (const auto& [version, count] : counts) {
      counts_by_version[version].push_back(format_count(count, noun));
    }
  };
  add_role(status.monitors, "monitor");
  add_role(status.nodes, "node");
  add_role(status.gateways, "gateway");
  std::string text;
  for (const auto& [version, counts] : counts_by_version) {
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", version, fmt::join(counts, ", "));
  }
  return text.empty() ? "unknown" : text;
}

}  // namespace dodeca
