#include "command/cluster_setup.h"

#include "common/version.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/secure_random.h"
#include "map/availability.h"
#include "protocol/admin_protocol.h"
#include "protocol/limits.h"
#include "protocol/upgrade_protocol.h"
#include "report/admin_reports.h"
#include "store/store.h"

namespace dodeca {
namespace {

Status validate_power_of_two(const std::string& text) {
  if (std::has_single_bit(std::stoul(text))) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} must be a power of two", text);
}

Result<Report> run_init(const Arguments& arguments) {
  const std::vector<std::string> specifications = arguments.get_list("monitor");
  const Result<std::vector<RaftMember>> monitors = parse_monitors(specifications);
  if (!monitors) {
    return make_error(ErrorCode::kInvalidArgument, "--monitor: {}", monitors.error().message);
  }
  const std::filesystem::path directory = arguments.get_path("dir");
  DODECA_RETURN_IF_ERROR(create_private_directory(directory));
  const Result<ClusterId> id = create_cluster_files(directory, specifications);
  DODECA_RETURN_IF_ERROR(id);

  Report report{.json = {{"cluster_id", format_cluster_id(*id)},
                         {"config", (directory / kAdminFileName).native()},
                         {"cluster_file", (directory / kClusterFileName).native()},
                         {"secret_file", (directory / kSecretFileName).native()},
                         {"warnings", Json::array()}}};
  report.add_line("Created cluster {} with {} in {}.", format_cluster_id(*id),
                  format_count(monitors->size(), "monitor"), directory.native());
  std::set<std::string> racks;
  for (const RaftMember& monitor : *monitors) racks.insert(monitor.rack);
  if (racks.size() < 5) {
    const std::string warning = fmt::format("the monitors are in {}; production needs 5 in 5 racks",
                                            format_count(racks.size(), "rack"));
    report.json["warnings"].push_back(warning);
    report.add_line("Warning: {}.", warning);
  }
  report.add_line("Copy {} and {} (mode 0600) to every machine, and start the monitors and nodes.",
                  kClusterFileName, kSecretFileName);
  report.add_line("Then run: dodeca cluster activate --nodes NODE_COUNT --config {}",
                  (directory / kAdminFileName).native());
  return report;
}

Result<Report> run_activate(AdminClient& client, const Arguments& arguments) {
  if (arguments.is_specified("nodes")) {
    DODECA_RETURN_IF_ERROR(client.fetch_map());
    const std::ptrdiff_t expected_count = arguments.get_count("nodes");
    DODECA_RETURN_IF_ERROR(client.wait_for_map([&](const ClusterMap& map) {
      const std::ptrdiff_t up_count = std::ranges::count(map.nodes, true, &NodeInfo::is_up);
      if (up_count >= expected_count) return std::string();
      return fmt::format("{} of --nodes {} are up", up_count, expected_count);
    }));
  }
  InitializePlacementRequest request;
  if (arguments.is_specified("groups")) request.group_count = arguments.get_count("groups");
  const auto response = client.call_leader(request);
  DODECA_RETURN_IF_ERROR(response);
  DODECA_RETURN_IF_ERROR(client.wait_for_map(describe_write_blocker));

  const MapPointer map = client.get_connection().get_map();
  Report report{.json = {{"epoch", map->epoch}, {"group_count", response->group_count}}};
  report.add_line("The cluster accepts writes, with {}.",
                  format_count(response->group_count, "placement group"));
  report.add_line("For S3 credentials, run: dodeca key create");
  return report;
}

Result<Report> run_upgrade(AdminClient& client, const Arguments& /*arguments*/) {
  Result<ChangeResponse> response = client.call_leader(RaiseFeatureVersionRequest{});
  if (response && !response->refusal) {
    // The leader raises the version only to the latest one of its own release.
    const Result<MapPointer> map = client.fetch_map();
    DODECA_RETURN_IF_ERROR(map);
    if ((*map)->header.feature_version < kLatestFeatureVersion) {
      response->refusal = {
          "OUTDATED_PROCESSES",
          fmt::format("the leader runs an older release, which ends at feature_version={}; start "
                      "every monitor with release {}",
                      (*map)->header.feature_version, get_release_version())};
    }
  }
  if (!has_error_code(response, ErrorCode::kUnavailable)) return make_change_report(response);
  return make_error(ErrorCode::kUnavailable, "{}\nCheck that every monitor runs release {}.",
                    response.error().message, get_release_version());
}

}  // namespace

Status format_node_directory(const std::filesystem::path& path, ClusterId cluster_id) {
  DODECA_RETURN_IF_ERROR(create_private_directory(path));
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  const Result<std::unique_ptr<Directory>> directory = runtime->open_directory(path);
  DODECA_RETURN_IF_ERROR(directory);
  const DiskIdentity identity{cluster_id, DiskId{generate_secure_integer()}};
  if (const Status status = runtime->run_task(format_store(**directory, identity)); !status) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot format {}: {}", path.native(),
                      status.error().message);
  }
  return sync_directory(path / "..");
}

std::string describe_write_blocker(const ClusterMap& map) {
  if (map.header.placement_state != PlacementState::kActive) {
    return "the placement is not active; `dodeca status` shows the nodes that it waits for";
  }
  std::size_t blocked_count = 0;
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    if (get_available_slots(map, GroupId{group}).size() < kWriteQuorum) ++blocked_count;
  }
  if (blocked_count == 0) return "";
  return fmt::format("{} of {} placement groups have fewer than {} available pieces", blocked_count,
                     map.groups.size(), kWriteQuorum);
}

Parameter make_group_count_parameter() {
  return {.name = "groups",
          .type = ValueType::kCount,
          .description = "Placement groups, a power of two (default about 17 per node)",
          .max_count = kMaxGroupCount,
          .validate = validate_power_of_two};
}

Commands make_cluster_commands() {
  return {
      {"cluster init",
       "Create a cluster's identity and secret, offline",
       "--dir ~/dodeca --monitor mon1,r01,10.0.1.2:7000 \\\n"
       "    --monitor mon2,r02,10.0.2.2:7000 --monitor mon3,r03,10.0.3.2:7000",
       {{"dir", ValueType::kPath, "Where to write the files", Occurrence::kRequired},
        {"monitor", ValueType::kText, "A founding monitor: NAME,RACK,IP:PORT",
         Occurrence::kRepeated}},
       run_init},
      make_admin_command("cluster activate",
                         "Place the groups on the registered nodes, and wait for writes",
                         "--nodes 240",
                         {{"nodes", ValueType::kCount, "First wait until this many nodes are up"},
                          make_group_count_parameter()},
                         run_activate),
      make_admin_command("cluster upgrade",
                         "Enable this release's features, which ends the option to go back",
                         "--reason 'release 0.4.0'", {make_reason_parameter()}, run_upgrade),
  };
}

}  // namespace dodeca
