#include "cluster/client_traffic.h"
#include "cluster/process_survey.h"
#include "command/admin_client.h"
#include "common/name_list.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/secret_file.h"
#include "report/admin_reports.h"
#include "rpc/handshake.h"

namespace dodeca {
namespace {

// By the RotationState to which they apply.
constexpr std::array<std::string_view, 3> kStepNames = {"add", "switch", "finish"};

Status validate_step(const std::string& name) {
  if (std::ranges::count(kStepNames, name) > 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be add, switch or finish", name);
}

SecretFile advance_rotation(const SecretFile& file) {
  if (file.rotation_state == RotationState::kNone) {
    return {file.secret, RotationState::kHasNext, generate_cluster_secret()};
  }
  if (file.rotation_state == RotationState::kHasNext) {
    return {file.alternate_secret, RotationState::kHasPrevious, file.secret};
  }
  return {file.secret};
}

Task<> wait_for_reports(Runtime& runtime) {
  co_await runtime.sleep_for(2 * kTrafficReportInterval);
}

// A new leader knows a gateway only from its next report, so one status can omit it.
Result<std::vector<GatewayStatus>> list_gateways(AdminClient& client) {
  const Result<ClusterStatus> earlier = client.call_leader(GetStatusRequest{});
  DODECA_RETURN_IF_ERROR(earlier);
  client.run_task(wait_for_reports(client.get_runtime()));
  Result<ClusterStatus> later = client.call_leader(GetStatusRequest{});
  DODECA_RETURN_IF_ERROR(later);
  for (const GatewayStatus& gateway : earlier->gateways) {
    if (std::ranges::count(later->gateways, gateway.name, &GatewayStatus::name) == 0) {
      later->gateways.push_back(gateway);
    }
  }
  return later->gateways;
}

// Processes can connect only while their secret files are at most one step apart.
std::optional<Refusal> check_loaded_secrets(AdminClient& client, const ClusterMap& map,
                                            const std::vector<GatewayStatus>& gateways,
                                            const ClusterFile& cluster) {
  const std::string fingerprint = compute_secret_fingerprint(cluster.connection.credentials);
  std::vector<std::string> names;
  for (const auto& [name, support] :
       client.run_task(survey_feature_support(client.get_connection().get_rpc_client(), map, {}))) {
    if (!support || support->secret_fingerprint != fingerprint) names.push_back(name);
  }
  for (const GatewayStatus& gateway : gateways) {
    if (!gateway.secret_fingerprint.empty() && gateway.secret_fingerprint != fingerprint) {
      names.push_back(gateway.name);
    }
  }
  if (names.empty()) return std::nullopt;
  return Refusal{"OUTDATED_PROCESSES",
                 fmt::format("these processes are down or have not loaded the present {}: "
                             "{}; copy it to their machines, and restart them",
                             cluster.secret_path.native(), format_names(names))};
}

Result<Report> run_rotation_step(AdminClient& client, const Arguments& arguments) {
  const Result<ClusterFile> cluster = load_admin_file(get_admin_file_path(arguments));
  DODECA_RETURN_IF_ERROR(cluster);
  const std::filesystem::path& path = cluster->secret_path;
  const Result<FileDescriptor> lock = lock_directory(path.parent_path());
  DODECA_RETURN_IF_ERROR(lock);
  const Result<SecretFile> file = load_secret_file(path);
  DODECA_RETURN_IF_ERROR(file);
  const std::size_t step_index = to_integer(file->rotation_state);
  if (arguments.get_text("step") != kStepNames.at(step_index)) {
    return make_error(ErrorCode::kFailedPrecondition, "the next step for {} is {}, not {}",
                      path.native(), kStepNames.at(step_index), arguments.get_text("step"));
  }
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const Result<std::vector<GatewayStatus>> gateways = list_gateways(client);
  DODECA_RETURN_IF_ERROR(gateways);
  ChangeResponse response{(*map)->epoch, check_loaded_secrets(client, **map, *gateways, *cluster)};
  if (response.refusal) return make_change_report(response);
  DODECA_RETURN_IF_ERROR(
      replace_text_file(path, format_secret_file(advance_rotation(*file)), kPrivateFileMode));
  response.message = fmt::format(
      "Wrote {}. Copy it to every machine, and restart every monitor, node and gateway.",
      path.native());
  if (step_index + 1 < kStepNames.size()) {
    response.message +=
        fmt::format(" Then run: dodeca cluster rotate-secret {}", kStepNames.at(step_index + 1));
  }
  return make_change_report(response);
}

}  // namespace

Commands make_secret_commands() {
  Parameter step =
      make_positional_parameter("step", ValueType::kText, "add, switch or finish, in this order");
  step.validate = validate_step;
  return {make_admin_command("cluster rotate-secret",
                             "Replace the cluster secret online, in three steps", "add", {step},
                             run_rotation_step)};
}

}  // namespace dodeca
