#include "monitor/outdated_monitors.h"

#include "cluster/process_survey.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCallTimeout = 1s;

}  // namespace

Task<> stop_outdated_monitors(Runtime& runtime, const MonitorOptions& options, const RaftNode& raft,
                              const ClusterMap& map) {
  // Unlike the monitor's other client, it keeps offering the previous wire version.
  RpcClient client(runtime, options.credentials, options.listen_address.host);
  while (true) {
    co_await runtime.sleep_for(kCheckInterval);
    const RaftStatus status = raft.get_status();
    if (!status.is_leader) continue;
    const std::vector<MonitorInfo> monitors = map.header.monitors;
    for (const MonitorInfo& monitor : monitors) {
      if (monitor.id == options.id || std::ranges::count(status.active_members, monitor.id) > 0)
        continue;
      const auto support =
          co_await client.call(monitor.address, GetFeatureSupportRequest{}, kCallTimeout);
      if (support && support->max_version < map.header.feature_version) {
        stop_empty_member(client, {.id = options.id, .address = options.listen_address},
                          {.id = monitor.id, .address = monitor.address});
      }
    }
  }
}

}  // namespace dodeca
