#include "cluster/process_survey.h"

#include "rpc/handshake.h"

namespace dodeca {
namespace {

constexpr Duration kSurveyTimeout = 3s;

// A node that is out and down holds nothing that the cluster waits for. If it returns with an older
// release, it is refused.
std::map<Address, std::string> list_required_processes(const ClusterMap& map) {
  std::map<Address, std::string> names;
  for (const MonitorInfo& monitor : map.header.monitors) names[monitor.address] = monitor.name;
  for (const NodeInfo& node : map.nodes) {
    if (node.membership == NodeMembership::kRemoved) continue;
    if (node.is_up || node.membership != NodeMembership::kOut) names[node.address] = node.name;
  }
  return names;
}

}  // namespace

FeatureSupport describe_feature_support(const RpcServer& server) {
  return {kLatestFeatureVersion, server.list_outdated_client_hosts(),
          compute_secret_fingerprint(server.get_credentials())};
}

Task<std::vector<std::pair<std::string, Result<FeatureSupport>>>> survey_feature_support(
    RpcClient& client, const ClusterMap& map, GetFeatureSupportRequest request) {
  std::vector<std::pair<std::string, Future<Result<FeatureSupport>>>> calls;
  for (const auto& [address, name] : list_required_processes(map)) {
    calls.emplace_back(name, client.call(address, request, kSurveyTimeout));
  }
  std::vector<std::pair<std::string, Result<FeatureSupport>>> replies;
  replies.reserve(calls.size());
  for (const auto& [name, call] : calls) replies.emplace_back(name, co_await call);
  co_return replies;
}

}  // namespace dodeca
