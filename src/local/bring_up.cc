#include "local/bring_up.h"

#include <csignal>

#include "command/cluster_setup.h"
#include "command/interrupts.h"
#include "common/units.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/secure_random.h"
#include "local/address_block.h"
#include "local/layout.h"
#include "map/admission.h"
#include "protocol/admin_protocol.h"

namespace dodeca {
namespace {

// How long `up` waits for the last nodes once writes are accepted without them.
constexpr Duration kFullAvailabilityTimeout = 10s;

Status check_shape(const Manifest& manifest, const ClusterShape& specified_shape) {
  for (const auto& [flag, value] : specified_shape) {
    const std::uint64_t existing = manifest.shape.contains(flag) ? manifest.shape.at(flag) : 0;
    if (value == existing) continue;
    const auto format_flag = [&](std::uint64_t number) {
      if (flag == "https") return std::string(number == 0 ? "plain HTTP" : "--https");
      if (flag == "no-gateway-cache")
        return std::string(number == 0 ? "the cache on" : "--no-gateway-cache");
      if (number == 0) return fmt::format("the default --{}", flag);
      return fmt::format("--{} {}", flag,
                         flag.ends_with("-capacity") || flag.ends_with("-size")
                             ? format_size(number)
                             : std::to_string(number));
    };
    return make_error(ErrorCode::kInvalidArgument,
                      "{} conflicts with the cluster in {}, which was created with {}",
                      format_flag(value), manifest.directory.native(), format_flag(existing));
  }
  return {};
}

// A node with the name of a removed one would join as a new node.
Processes exclude_removed_nodes(Processes nodes, const ClusterMap& map) {
  std::erase_if(nodes, [&](const LocalProcess& node) {
    return !find_node_by_name(map, node.name) &&
           std::ranges::find(map.nodes, node.name, &NodeInfo::name) != map.nodes.end();
  });
  return nodes;
}

// One run of `up` or `add-rack`.
class Startup {
 public:
  Startup(std::filesystem::path directory, Duration timeout)
      : directory_(std::move(directory)), timeout_(timeout) {
    defer_interrupts();
  }

  Result<Manifest> run_up(const BringUpOptions& options) {
    const Result<Manifest> manifest = open_and_start_monitors(options);
    DODECA_RETURN_IF_ERROR(manifest);
    DODECA_RETURN_IF_ERROR(signal_processes(manifest->processes, SIGCONT, kNoDeadline));
    DODECA_RETURN_IF_ERROR(connect_to_leader());
    // The monitors of an active cluster accept changes only once its nodes confirm them.
    const bool is_active =
        client_->get_connection().get_map()->header.placement_state == PlacementState::kActive;
    if (!is_active) DODECA_RETURN_IF_ERROR(configure_cluster(options, *manifest));

    const Processes nodes = exclude_removed_nodes(filter_by_role(manifest->processes, Role::kNode),
                                                  *client_->get_connection().get_map());
    DODECA_RETURN_IF_ERROR(start_and_record(filter_by_role(manifest->processes, Role::kGateway)));
    DODECA_RETURN_IF_ERROR(start_and_record(nodes));
    DODECA_RETURN_IF_ERROR(wait_until_listening(directory_, started_, client_->get_deadline()));
    if (is_active) {
      DODECA_RETURN_IF_ERROR(wait_until_registered(nodes, kReadQuorum));
      DODECA_RETURN_IF_ERROR(configure_cluster(options, *manifest));
    }
    if (client_->get_connection().get_map()->header.placement_state == PlacementState::kNone) {
      DODECA_RETURN_IF_ERROR(wait_until_registered(nodes));
      InitializePlacementRequest request;
      if (const auto count = manifest->shape.at("groups"); count != 0) request.group_count = count;
      DODECA_RETURN_IF_ERROR(client_->call_leader(request));
    }
    DODECA_RETURN_IF_ERROR(wait_until_available(nodes));
    return update_manifest(directory_);
  }

  Result<Processes> run_add_rack(std::optional<std::uint32_t> node_count,
                                 std::optional<std::uint64_t> capacity_bytes) {
    const Result<Manifest> initial = read_manifest(directory_);
    DODECA_RETURN_IF_ERROR(initial);
    if (filter_running(filter_by_role(initial->processes, Role::kMonitor)).empty()) {
      return make_error(ErrorCode::kNoMajority, "no monitor runs; run: dodeca local up --dir {}",
                        directory_.native());
    }
    DODECA_RETURN_IF_ERROR(connect_to_leader());
    Result<std::string> rack;
    const Result<Manifest> manifest = update_manifest(directory_, [&](Manifest& locked) -> Status {
      rack = create_rack_layout(locked, node_count.value_or(locked.shape["nodes-per-rack"]),
                                capacity_bytes.value_or(locked.shape["node-capacity"]));
      DODECA_RETURN_IF_ERROR(rack);
      return {};
    });
    DODECA_RETURN_IF_ERROR(manifest);
    Processes nodes = *select_processes(*manifest, {.racks = {*rack}});
    DODECA_RETURN_IF_ERROR(start_and_record(nodes));
    DODECA_RETURN_IF_ERROR(wait_until_registered(nodes));
    return nodes;
  }

  void kill_started_processes() {
    if (started_.empty()) return;
    // The caller reports the error that made this necessary.
    std::ignore = kill_processes(started_);
    std::ignore = update_manifest(directory_);
  }

 private:
  Result<Manifest> open_and_start_monitors(const BringUpOptions& options) {
    if (!std::filesystem::exists(directory_)) {
      DODECA_RETURN_IF_ERROR(validate_shape(options.shape));
      DODECA_RETURN_IF_ERROR(create_private_directory(directory_));
    }
    const Result<FileDescriptor> lock = lock_directory(directory_);
    DODECA_RETURN_IF_ERROR(lock);
    Result<Manifest> manifest = load_manifest(directory_);
    if (has_error_code(manifest, ErrorCode::kNotFound)) return create_cluster(options.shape);
    DODECA_RETURN_IF_ERROR(manifest);
    DODECA_RETURN_IF_ERROR(check_shape(*manifest, options.specified_shape));
    DODECA_RETURN_IF_ERROR(register_address_block(directory_, manifest->address_block));
    auto launcher = LauncherConnection::open(directory_, manifest->address_block);
    DODECA_RETURN_IF_ERROR(launcher);
    DODECA_RETURN_IF_ERROR(start_monitors(*manifest, std::move(*launcher)));
    return manifest;
  }

  Result<Manifest> create_cluster(const ClusterShape& shape) {
    DODECA_RETURN_IF_ERROR(validate_shape(shape));
    if (!std::filesystem::is_empty(directory_)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "--dir {} is not empty and has no {}; choose a new or empty directory",
                        directory_.native(), kManifestFileName);
    }
    Result<AddressBlockClaim> claim = claim_address_block(directory_);
    DODECA_RETURN_IF_ERROR(claim);
    Manifest manifest{directory_, claim->address_block, shape};
    const Status status = create_cluster_layout(manifest).and_then(
        [&] { return start_monitors(manifest, std::move(claim->launcher)); });
    if (status) return manifest;
    remove_directory_contents(directory_);
    return Failure(status.error());
  }

  Status start_monitors(Manifest& manifest, LauncherConnection launcher) {
    return record_started(spawn_processes(
        manifest, filter_by_role(manifest.processes, Role::kMonitor), std::move(launcher)));
  }

  Status start_and_record(const Processes& processes) {
    return record_started(start_processes(directory_, processes));
  }

  Status record_started(const Result<Processes>& spawned) {
    DODECA_RETURN_IF_ERROR(spawned);
    started_.insert(started_.end(), spawned->begin(), spawned->end());
    return {};
  }

  // Uses short attempts, between which it notices an interrupt or a monitor that has exited.
  Status connect_to_leader() {
    Result<ClusterFile> cluster = load_cluster_file(directory_ / kClusterFileName);
    DODECA_RETURN_IF_ERROR(cluster);
    // The leader of an old cluster raises its version only once the nodes have started.
    cluster->connection.accepts_retired_versions = true;
    client_.emplace(std::move(cluster->connection), timeout_);
    DODECA_RETURN_IF_ERROR(wait_until_listening(directory_, started_, client_->get_deadline()));
    while (true) {
      const TimePoint deadline =
          std::min(client_->get_deadline(), client_->get_runtime().get_time() + 1s);
      Status status = client_->run_task(client_->get_connection().refresh_map(deadline));
      if (status) break;
      DODECA_RETURN_IF_ERROR(check_still_running(directory_, started_));
      if (deadline == client_->get_deadline() ||
          has_error_code(status, ErrorCode::kPermissionDenied)) {
        return status;
      }
    }
    epoch_before_start_ = client_->get_connection().get_map()->epoch;
    return {};
  }

  Status configure_cluster(const BringUpOptions& options, const Manifest& manifest) {
    for (const auto& [name, value] : options.settings) {
      DODECA_RETURN_IF_ERROR(client_->call_leader(SetSettingRequest{name, value}));
    }
    return create_missing_access_key(manifest);
  }

  Status create_missing_access_key(const Manifest& manifest) {
    if (client_->get_connection().get_map()->access_keys.contains(manifest.access_key)) return {};
    const auto key =
        client_->call_leader(CreateKeyRequest{generate_secure_integer(), "local cluster"});
    DODECA_RETURN_IF_ERROR(key);
    DODECA_RETURN_IF_ERROR(update_manifest(directory_, [&](Manifest& locked) {
      locked.access_key = key->access_key;
      locked.secret_key = key->secret_key;
      return Status();
    }));
    return {};
  }

  // The map of a reopened cluster may still show the previous process of a node as up.
  bool is_registered(const NodeInfo& node) const {
    return node.is_up &&
           (node.start_epoch > epoch_before_start_ ||
            std::ranges::find(started_, node.name, &LocalProcess::name) == started_.end());
  }

  std::vector<std::string> find_unregistered(const Processes& nodes, const ClusterMap& map) const {
    std::vector<std::string> names = get_names(nodes);
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<NodeId> id = find_node_by_name(map, name);
      return id && is_registered(map.get_node(*id));
    });
    return names;
  }

  // Waits for all `nodes`, or for `sufficient_count` of them.
  Status wait_until_registered(const Processes& nodes, std::size_t sufficient_count = SIZE_MAX) {
    return client_->wait_for_map([&](const ClusterMap& map) -> Result<std::string> {
      DODECA_RETURN_IF_ERROR(check_still_running(directory_, started_));
      const std::vector<std::string> names = find_unregistered(nodes, map);
      if (names.empty() || nodes.size() - names.size() >= sufficient_count) return "";
      return format_names(names) + " did not register with the monitors";
    });
  }

  Status wait_until_available(const Processes& nodes) {
    std::optional<TimePoint> writable_time;
    return client_->wait_for_map([&](const ClusterMap& map) -> Result<std::string> {
      DODECA_RETURN_IF_ERROR(check_still_running(directory_, started_));
      ClusterMap current_map = map;
      for (NodeInfo& node : current_map.nodes) node.is_up = is_registered(node);
      if (std::string cause = describe_write_blocker(current_map); !cause.empty()) return cause;

      const TimePoint now = client_->get_runtime().get_time();
      if (!writable_time) writable_time = now;
      const bool is_complete = find_unregistered(nodes, map).empty() &&
                               std::ranges::none_of(map.nodes, [](const NodeInfo& node) {
                                 return node.is_up && !has_caught_up(node);
                               });
      const TimePoint deadline =
          std::min(*writable_time + kFullAvailabilityTimeout, client_->get_deadline() - 1s);
      return is_complete || now >= deadline ? "" : "nodes are catching up";
    });
  }

  std::filesystem::path directory_;
  Duration timeout_;
  std::optional<AdminClient> client_;
  Processes started_;
  Epoch epoch_before_start_ = 0;
};

// Also cleans up when a std::filesystem call throws.
template <class Operation>
auto run_startup(const std::filesystem::path& directory, Duration timeout, Operation operation) {
  Startup startup(directory, timeout);
  try {
    auto result = operation(startup);
    if (!result) startup.kill_started_processes();
    return result;
  } catch (const std::filesystem::filesystem_error&) {
    startup.kill_started_processes();
    throw;
  }
}

}  // namespace

Result<Manifest> bring_up_cluster(const BringUpOptions& options) {
  return run_startup(options.directory, options.timeout,
                     [&](Startup& startup) { return startup.run_up(options); });
}

Result<Processes> add_rack(const std::filesystem::path& directory,
                           std::optional<std::uint32_t> node_count,
                           std::optional<std::uint64_t> capacity_bytes, Duration timeout) {
  return run_startup(directory, timeout, [&](Startup& startup) {
    return startup.run_add_rack(node_count, capacity_bytes);
  });
}

}  // namespace dodeca
