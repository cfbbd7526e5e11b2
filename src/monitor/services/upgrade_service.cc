#include "monitor/services/upgrade_service.h"

#include "common/log.h"
#include "common/name_list.h"
#include "common/version.h"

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

Task<std::optional<Refusal>> UpgradeService::survey_processes(GetFeatureSupportRequest request) {
  std::vector<std::pair<std::string, Future<Result<GetFeatureSupportRequest::Response>>>> calls;
  for (const auto& [address, name] : list_required_processes(context_.map)) {
    calls.emplace_back(name, rpc_client_.call(address, request, kSurveyTimeout));
  }
  std::vector<std::string> unconfirmed_names;
  std::set<std::string> client_hosts;
  for (const auto& [name, call] : calls) {
    const Result<GetFeatureSupportRequest::Response> support = co_await call;
    if (!support || support->max_version < kLatestFeatureVersion) {
      unconfirmed_names.push_back(name);
      continue;
    }
    for (const std::uint32_t host : support->outdated_client_hosts) {
      client_hosts.insert(format_host({host}));
    }
  }
  // Older monitors and nodes are also clients, so they are named first.
  Refusal refusal{.code = "OUTDATED_PROCESSES"};
  if (!unconfirmed_names.empty()) {
    refusal.message = fmt::format(
        "these monitors and nodes are down or run an older release: {}; start them with release "
        "{}, or remove a lost monitor and declare a lost node lost",
        format_names(unconfirmed_names), get_release_version());
  } else if (!client_hosts.empty()) {
    refusal.message = fmt::format(
        "gateways or commands of an older release run on these hosts: {}; restart them with "
        "release {}",
        format_names({client_hosts.begin(), client_hosts.end()}), get_release_version());
  } else {
    co_return std::nullopt;
  }
  co_return refusal;
}

Task<Result<ChangeResponse>> UpgradeService::handle_request(RaiseFeatureVersionRequest request) {
  const std::string message =
      fmt::format("The cluster has feature version {}.", kLatestFeatureVersion);
  if (context_.map.header.feature_version == kLatestFeatureVersion) {
    co_return ChangeResponse{.epoch = context_.map.epoch, .message = message};
  }
  const std::vector<MonitorInfo> monitors = context_.map.header.monitors;
  if (std::optional<Refusal> refusal = co_await survey_processes({})) {
    co_return ChangeResponse{context_.map.epoch, std::move(refusal)};
  }
  // After this survey, no monitor can return to a release that would skip the command.
  if (const std::optional<Refusal> refusal = co_await survey_processes({kLatestFeatureVersion})) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{}. Monitors may already refuse the older release: repeat the command",
                         refusal->message);
  }
  if (context_.monitor_change_count > 0 || context_.map.header.monitors != monitors) {
    co_return make_error(ErrorCode::kUnavailable, "a monitor is being added or removed");
  }
  const Result<Epoch> epoch = co_await context_.commit_command(
      command::RaiseFeatureVersion{kLatestFeatureVersion}, std::move(request.origin));
  DODECA_CO_RETURN_IF_ERROR(epoch);
  log_info("raised feature_version={} at epoch={}", kLatestFeatureVersion, *epoch);
  co_return ChangeResponse{.epoch = *epoch, .message = message};
}

}  // namespace dodeca
