#include "simulation/cluster/workloads/random_operator.h"

#include "protocol/upgrade_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr int kMaxAddedNodeCount = 4;

}  // namespace

std::map<std::string, std::string> draw_short_timer_settings(Random& random) {
  const auto draw_seconds = [&](int minimum, int maximum) {
    return fmt::format("{}s", random.draw_between(minimum, maximum));
  };
  return {{"barrier_timeout", draw_seconds(2, 15)},
          {"down_out_timeout", draw_seconds(2, 12)},
          {"heartbeat_timeout", draw_seconds(1, 3)},
          {"lease_grace_period", draw_seconds(0, 6)},
          {"rack_down_out_timeout", draw_seconds(10, 20)},
          {"rebuild_bytes_per_second", random.draw_bool(0.3) ? "50KiB/s" : "1GiB/s"},
          {"urgent_down_out_timeout", draw_seconds(1, 4)}};
}

RandomOperator::RandomOperator(CheckedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.simulator.get_random()),
      mean_interval_(draw_choice(random_, {150ms, 400ms, 1000ms})) {
  static constexpr std::pair<Command, int> kWeights[] = {
      {&RandomOperator::request_lease, 6},      {&RandomOperator::extend_lease, 1},
      {&RandomOperator::release_lease, 5},      {&RandomOperator::add_node, 2},
      {&RandomOperator::start_rebalance, 4},    {&RandomOperator::control_rebalance, 3},
      {&RandomOperator::throttle_rebalance, 2}, {&RandomOperator::drain_node, 2},
      {&RandomOperator::undrain_node, 2},       {&RandomOperator::declare_node_lost, 2},
      {&RandomOperator::change_setting, 1},
  };
  weighted_commands_.push_back(&RandomOperator::get_status);
  for (const auto& [command, weight] : kWeights) {
    if (random_.draw_bool(0.7))
      weighted_commands_.insert(weighted_commands_.end(), weight, command);
  }
}

void RandomOperator::start_commands() {
  is_enabled_ = true;
  if (random_.draw_bool(0.5)) throttle_rebalance();
  schedule_next_command();
  if (cluster_.get_map().header.feature_version < kLatestFeatureVersion) {
    cluster_.get_operator().process->spawn(run_upgrade(random_.draw_duration(0s, 15s)));
  }
}

// The faults cause most attempts to be refused.
Task<> RandomOperator::run_upgrade(Duration delay) {
  Runtime& runtime = *cluster_.get_operator().process;
  co_await runtime.sleep_for(delay);
  while (is_enabled_ && !co_await call_leader("upgrade", RaiseFeatureVersionRequest{})) {
    co_await runtime.sleep_for(200ms);
  }
}

void RandomOperator::stop_commands() {
  is_enabled_ = false;
  for (Machine* machine : stopped_machines_) cluster_.start_machine(*machine);
  if (!cluster_.wait_until([this] { return pending_count_ == 0; }, 2 * kRequestTimeout)) {
    cluster_.report.add_violation("liveness: an operator request outlives its deadline");
  }
}

void RandomOperator::resume_rebalance() {
  const auto require_success = [this](const auto& request) {
    if (const auto response = cluster_.call_leader(request); !response) {
      cluster_.report.add_violation("liveness: after the faults, method={} fails: {}",
                                    request.kMethod, response.error().message);
    }
  };
  require_success(ThrottleRebalanceRequest{});
  require_success(SetSettingRequest{"rebuild_bytes_per_second", "1GiB/s"});
  require_success(ControlRebalanceRequest{RebalanceAction::kResume});
}

void RandomOperator::schedule_next_command() {
  cluster_.simulator.schedule_event(random_.draw_duration(0s, 2 * mean_interval_), [this] {
    if (!is_enabled_) return;
    (this->*random_.draw_element(weighted_commands_))();
    schedule_next_command();
  });
}

template <class Request>
void RandomOperator::send_request(const char* name, Request request) {
  cluster_.get_operator().process->spawn(run_request(name, std::move(request)));
}

template <class Request>
Task<bool> RandomOperator::call_leader(const char* name, Request request) {
  ClusterConnection& connection = *cluster_.get_operator().connection;
  log_info("command: {}", name);
  ++pending_count_;
  const auto response = co_await connection.call_leader(
      std::move(request), connection.get_runtime().get_time() + kRequestTimeout);
  --pending_count_;
  bool is_refused = false;
  if constexpr (requires { response->refusal; }) is_refused = response && response->refusal;
  cluster_.report.count_event(
      fmt::format("command: {}{}", name, !response ? ", failed" : (is_refused ? ", refused" : "")));
  co_return response && !is_refused;
}

template <class Request>
Task<> RandomOperator::run_request(const char* name, Request request) {
  co_await call_leader(name, std::move(request));
}

Task<> RandomOperator::run_maintenance(RequestMaintenanceRequest request) {
  request.ignores_lost_objects = true;  // The barrier must then protect them.
  if (!co_await call_leader("request lease", request) || random_.draw_bool(0.4)) co_return;
  MachineList machines = cluster_.list_machines();
  std::erase_if(machines, [&](const Machine* machine) {
    return std::ranges::count(request.selector.racks, machine->rack) == 0 &&
           std::ranges::count(request.selector.nodes, machine->name) == 0;
  });
  cluster_.simulator.schedule_event(0s, [this, machines] { stop_leased_machines(machines); });
}

// The work can outlast the lease.
void RandomOperator::stop_leased_machines(const MachineList& machines) {
  if (!is_enabled_) return;
  const Duration duration = random_.draw_duration(1s, 12s);
  for (Machine* machine : machines) {
    cluster_.stop_node(*machine);
    stopped_machines_.push_back(machine);
    cluster_.simulator.schedule_event(duration,
                                      [this, machine] { cluster_.start_machine(*machine); });
  }
}

std::optional<std::string> RandomOperator::draw_node_name(
    const std::function<bool(const NodeInfo&)>& predicate) {
  std::vector<std::string> names;
  for (const NodeInfo& node : cluster_.get_map().nodes) {
    if (predicate(node)) names.push_back(node.name);
  }
  if (names.empty()) return std::nullopt;
  return random_.draw_element(names);
}

void RandomOperator::request_lease() {
  RequestMaintenanceRequest request{.duration = 1s * random_.draw_between(1, 8),
                                    .should_wait = random_.draw_bool(0.3),
                                    .timeout = kRequestTimeout / 2};
  for (int count = draw_choice(random_, {1, 1, 1, 2}); count > 0; --count) {
    const NodeInfo& node = random_.draw_element(cluster_.get_map().nodes);
    if (random_.draw_bool(0.5)) {
      request.selector.racks.push_back(node.rack);
    } else {
      request.selector.nodes.push_back(node.name);
    }
  }
  cluster_.get_operator().process->spawn(run_maintenance(std::move(request)));
}

void RandomOperator::extend_lease() {
  if (const auto name = draw_node_name([](const NodeInfo& node) { return bool(node.lease); })) {
    send_request("extend lease",
                 ExtendMaintenanceRequest{{{*name}}, 1s * random_.draw_between(1, 8)});
  }
}

void RandomOperator::release_lease() {
  if (const auto name = draw_node_name([](const NodeInfo& node) { return bool(node.lease); })) {
    send_request("release lease", ReleaseMaintenanceRequest{{{*name}}});
  }
}

void RandomOperator::add_node() {
  const ClusterOptions& options = cluster_.get_options();
  if (std::ssize(cluster_.get_nodes()) >= options.node_count + kMaxAddedNodeCount) return;
  const bool is_new_rack = random_.draw_bool(0.6);
  cluster_.add_node(format_rack_name(is_new_rack ? options.rack_count + random_.draw_below(2)
                                                 : random_.draw_below(options.rack_count)));
  cluster_.report.count_event("command: add node");
}

void RandomOperator::start_rebalance() {
  send_request("start rebalance", ControlRebalanceRequest{});
}

void RandomOperator::control_rebalance() {
  using enum RebalanceAction;
  const auto [name, action] = draw_choice(
      random_, {std::pair{"pause rebalance", kPause}, std::pair{"resume rebalance", kResume},
                std::pair{"cancel rebalance", kCancel}});
  send_request(name, ControlRebalanceRequest{action});
}

void RandomOperator::throttle_rebalance() {
  send_request("throttle rebalance",
               ThrottleRebalanceRequest{draw_choice<std::uint64_t>(random_, {0, 1000, 100'000})});
}

void RandomOperator::drain_node() {
  const std::string& name = random_.draw_element(cluster_.get_map().nodes).name;
  drained_nodes_.insert(name);
  send_request("drain node", ChangeNodeRequest{NodeAction::kDrain, name});
}

void RandomOperator::undrain_node() {
  if (drained_nodes_.empty()) return;
  send_request("undrain node",
               ChangeNodeRequest{NodeAction::kUndrain, random_.draw_element(drained_nodes_)});
}

void RandomOperator::declare_node_lost() {
  const auto name = draw_node_name([](const NodeInfo& node) { return !node.is_up; });
  if (!name) return;
  cluster_.map_checker.allow_rebuild(*name);
  send_request("declare lost",
               ChangeNodeRequest{NodeAction::kDeclareLost, *name, random_.draw_bool(0.3)});
}

void RandomOperator::change_setting() {
  const auto settings = draw_short_timer_settings(random_);
  const auto& [name, value] = random_.draw_element(settings);
  send_request("change setting", SetSettingRequest{name, value});
}

void RandomOperator::get_status() { send_request("get status", GetStatusRequest{}); }

}  // namespace dodeca
