#include "monitor/services/upgrade_service.h"

#include "cluster/process_survey.h"
#include "common/log.h"
#include "common/name_list.h"
#include "common/version.h"
#include "map/upgrade_state.h"

namespace dodeca {

Task<std::optional<Refusal>> UpgradeService::survey_processes(GetFeatureSupportRequest request) {
  const auto replies = co_await survey_feature_support(rpc_client_, context_.map, request);
  std::vector<std::string> unconfirmed_names;
  std::vector<std::string> full_names;
  std::set<std::string> client_hosts;
  for (const auto& [name, support] : replies) {
    if (!support || support->max_version < kLatestFeatureVersion) {
      unconfirmed_names.push_back(name);
      continue;
    }
    if (support->lacks_free_space) full_names.push_back(name);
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
  } else if (!full_names.empty()) {
    refusal = {"NO_FREE_SPACE",
               fmt::format("the file systems of these nodes have no room for a deletion or for the "
                           "new formats: {}; remove other files from them, or grow them",
                           format_names(full_names))};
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
  if (const std::size_t count = list_unguarded_groups(context_.map).size(); count > 0) {
    co_return ChangeResponse{
        context_.map.epoch,
        Refusal{"OLD_CHECKPOINTS",
                fmt::format("group_count={} placement groups have a checkpoint from before feature "
                            "version 3, which the monitors are replacing; that needs all 12 owners "
                            "of each group. Repeat the command in a few minutes",
                            count)}};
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
