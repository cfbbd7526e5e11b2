#include "simulation/cluster/harness/simulated_cluster.h"

#include <algorithm>

#include "cluster/client_traffic.h"
#include "cluster/node_watcher.h"

namespace dodeca {
namespace {

constexpr Duration kBootstrapTimeout = 60s;
constexpr Duration kPollInterval = 10ms;

bool contains_machine(const MachineList& machines, const Machine* machine) {
  return std::ranges::find(machines, machine) != machines.end();
}

std::vector<std::uint32_t> list_hosts(const MachineList& machines) {
  std::vector<std::uint32_t> hosts;
  for (const Machine* machine : machines) hosts.push_back(machine->address.host);
  return hosts;
}

Task<> run_in_event_loop(Runtime& runtime, std::function<void()> callback) {
  co_await runtime.yield_to_event_loop();
  callback();
}

}  // namespace

ClusterCredentials make_credentials() { return {kSimulatedClusterId, "secret"}; }

NodeDirectories open_node_directories(SimulatedProcess& process, SimulatedDisk& disk) {
  Directory& directory = process.adopt_object(disk.open_directory(process));
  if (disk.find_slow_disk() == nullptr) return {&directory};
  return {&process.adopt_object(disk.find_slow_disk()->open_directory(process)), &directory};
}

std::string format_rack_name(int rack_index) { return fmt::format("r{:02}", rack_index + 1); }

std::vector<ShardId> list_map_shards(const ClusterMap& map) {
  std::vector<ShardId> shards;
  for (std::size_t group = 0; group < map.groups.size(); ++group) {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) shards.push_back({GroupId(group), slot});
  }
  return shards;
}

SimulatedCluster::SimulatedCluster(std::uint64_t seed, ClusterOptions options)
    : simulator(seed), options_(std::move(options)) {
  simulator.get_network().get_options() = options_.network;
  for (int index = 0; index < options_.monitor_count; ++index) {
    monitors_.push_back(&add_machine(MachineKind::kMonitor, fmt::format("mon{}", index + 1),
                                     format_rack_name(index)));
  }
  for (int index = 0; index < options_.gateway_count; ++index) {
    gateways_.push_back(&add_machine(MachineKind::kGateway, fmt::format("gw{}", index + 1), ""));
  }
  operator_ = &add_machine(MachineKind::kGateway, "operator", "");
  leader_ = monitors_.front();
}

Status SimulatedCluster::bootstrap_cluster() {
  for (Machine& machine : machines_) start_machine(machine);
  for (int index = 0; index < options_.node_count; ++index) {
    add_node(format_rack_name(index % options_.rack_count));
  }
  const auto wait_for_step = [this](const char* step, const std::function<bool()>& predicate) {
    if (wait_until(predicate, kBootstrapTimeout)) return Status{};
    return Status(make_error(ErrorCode::kTimeout, "step={} did not complete", step));
  };
  DODECA_RETURN_IF_ERROR(
      wait_for_step("registration", [&] { return get_map().nodes.size() == nodes_.size(); }));
  for (const auto& [name, value] : options_.settings) {
    DODECA_RETURN_IF_ERROR(call_leader(SetSettingRequest{name, value}));
  }
  DODECA_RETURN_IF_ERROR(call_leader(CreateBucketRequest{"bucket", to_integer(get_bucket())}));
  DODECA_RETURN_IF_ERROR(call_leader(InitializePlacementRequest{options_.group_count}));
  return wait_for_step("activation",
                       [&] { return get_map().header.placement_state == PlacementState::kActive; });
}

Machine& SimulatedCluster::add_machine(MachineKind kind, std::string name, std::string rack) {
  Machine& machine = machines_.emplace_back(Machine{kind,
                                                    std::move(name),
                                                    std::move(rack),
                                                    {make_host(machines_.size() + 1), 7000},
                                                    std::make_unique<SimulatedDisk>(simulator)});
  machine.disk->get_options().latency = options_.disk_latency;
  return machine;
}

Machine& SimulatedCluster::add_node(const std::string& rack) {
  const auto index = std::ranges::count(nodes_, rack, &Machine::rack);
  Machine& machine = add_machine(MachineKind::kNode, fmt::format("{}n{}", rack, index + 1), rack);
  machine.disk->get_options().device = options_.node_device;
  if (options_.fast_capacity_bytes > 0) {
    machine.disk->add_slow_disk().get_options().latency = options_.disk_latency;
    machine.has_faulty_slow_disk = nodes_.size() % 2 == 1;
  }
  nodes_.push_back(&machine);
  nodes_by_name_[machine.name] = &machine;
  start_machine(machine);
  return machine;
}

Machine& SimulatedCluster::add_monitor(MonitorId id) {
  Machine& machine =
      add_machine(MachineKind::kMonitor, fmt::format("mon{}", to_integer(id)), "r12");
  machine.added_monitor_id = id;
  return machine;
}

void SimulatedCluster::replace_monitor_group(Machine& monitor) {
  monitors_ = {&monitor};
  options_.monitor_count = 1;
}

void SimulatedCluster::start_machine(Machine& machine) {
  if (machine.is_stopping) crash_machine(machine, CrashMode::kKill);
  if (machine.process || machine.is_destroyed) return;
  record_change(machine);
  machine.start_epoch = get_map().epoch;
  machine.process =
      std::make_unique<SimulatedProcess>(simulator, machine.name, machine.address.host);
  SimulatedProcess& process = *machine.process;
  if (machine.kind == MachineKind::kMonitor) {
    ++reconnection_count_;
    process.spawn(run_monitor(machine));
  } else if (machine.kind == MachineKind::kNode) {
    process.spawn(run_node(machine));
  } else {
    machine.connection = &process.create_object<ClusterConnection>(
        process, ConnectionOptions{make_credentials(), list_monitor_addresses()});
    machine.client = &process.adopt_object(
        ObjectClient::create(*machine.connection, make_client_options(machine)));
    if (&machine != operator_) {
      process.spawn(
          process.create_object<TrafficMeter>().send_reports(*machine.connection, machine.name));
      machine.node_watcher = &process.create_object<NodeWatcher>(*machine.connection, machine.name);
    }
  }
}

ObjectClientOptions SimulatedCluster::make_client_options(Machine& gateway) {
  if (!options_.uses_validated_reads() || &gateway == operator_) return {};
  ObjectClientOptions options{.cache = std::make_shared<ObjectCache>(options_.cache_bytes),
                              .witness = options_.witness,
                              .uses_read_copies = options_.copy_cache_bytes > 0};
  if (!options_.shares_cache || (&gateway != gateways_[0] && &gateway != gateways_[1])) {
    return options;
  }
  if (!shared_cache_) shared_cache_ = options.cache;
  options.cache = shared_cache_;
  options.witness.post_callback = [this, &gateway](std::function<void()> callback) {
    simulator.schedule_event(0s, [&gateway, stop_count = gateway.stop_count, callback] {
      if (gateway.stop_count != stop_count) return;
      gateway.process->spawn(run_in_event_loop(*gateway.process, callback));
    });
  };
  return options;
}

std::vector<Address> SimulatedCluster::list_monitor_addresses() const {
  std::vector<Address> addresses;
  for (const Machine* monitor : monitors_) addresses.push_back(monitor->address);
  return addresses;
}

Task<> SimulatedCluster::run_monitor(Machine& machine) {
  SimulatedProcess& process = *machine.process;
  MonitorOptions options{machine.added_monitor_id, machine.address, make_credentials()};
  for (const Machine* monitor : monitors_) {
    const auto id = MonitorId(options.initial_members.size() + 1);
    options.initial_members.push_back({id, monitor->name, monitor->rack, monitor->address});
    if (monitor == &machine && options.id == MonitorId{}) options.id = id;
  }
  options.initial_feature_version = options_.initial_feature_version;
  options.announcement_capacity = options_.announcement_capacity;
  options.map_observer = [this, &machine](const ClusterMap& map) { observe_map(machine, map); };
  options.command_observer = [this](const ClusterMap& map) {
    if (command_observer_ && map.epoch > get_map().epoch) command_observer_(map);
  };
  Directory& directory = process.adopt_object(machine.disk->open_directory(process));
  auto monitor = co_await Monitor::start(process, directory, std::move(options));
  if (monitor) machine.monitor = monitor->get();
  const Error error = monitor
                          ? co_await process.adopt_object(std::move(*monitor)).wait_for_failure()
                          : monitor.error();
  exit_process(machine, Failure(error));
}

Task<> SimulatedCluster::run_node(Machine& machine) {
  SimulatedProcess& process = *machine.process;
  const auto [directory, fast_directory] = open_node_directories(process, *machine.disk);
  for (Directory* formatted : {directory, fast_directory}) {
    if (formatted == nullptr) continue;
    // Fails, and changes nothing, unless the disk is empty.
    std::ignore =
        co_await format_store(*formatted, {kSimulatedClusterId, DiskId(process.generate_random())});
  }
  SimulatedDiskOptions& disk_options = machine.disk->get_options();
  disk_options.index_miss_probability = options_.index_miss_probability;
  disk_options.index_filter_miss_probability = options_.index_filter_miss_probability;
  disk_options.forbids_blocking_index_access = false;
  auto node = co_await StorageNode::start(
      process, *directory,
      {machine.name, machine.rack, machine.address,
       machine.capacity_bytes.value_or(options_.node_capacity_bytes), make_credentials(),
       list_monitor_addresses(), options_.reserve_file_bytes, options_.index_cache_bytes,
       fast_directory, options_.fast_capacity_bytes, /*get_certificates=*/{}, /*file_system_id=*/0,
       options_.copy_cache_bytes});
  disk_options.forbids_blocking_index_access = true;
  if (node) machine.node = &process.adopt_object(std::move(*node));
  const Error error = node ? co_await machine.node->wait_for_failure() : node.error();
  // A store that has failed answers no lookup, so the checks must read a copy of its disk.
  StorageNode* failed_node = std::exchange(machine.node, nullptr);
  ++machine.stop_count;
  // Like the daemon, which tells the leader the cause.
  if (node && !std::exchange(machine.is_stopping, true)) std::ignore = co_await failed_node->stop();
  exit_process(machine, Failure(error));
}

void SimulatedCluster::crash_machine(Machine& machine, CrashMode mode) {
  record_change(machine);
  ++machine.stop_count;
  machine.disk_damage_count += std::exchange(machine.has_bit_flip_before_replay, false);
  if (machine.process) machine.process->crash(mode);
  machine.process.reset();
  machine.is_stopping = false;
  machine.monitor = nullptr;
  machine.node = nullptr;
  machine.connection = nullptr;
  machine.client = nullptr;
  machine.node_watcher = nullptr;
  if (mode == CrashMode::kPowerLoss) machine.disk->lose_power();
}

void SimulatedCluster::stop_node(Machine& machine) {
  if (machine.node != nullptr && machine.is_running() && !machine.is_stopping) {
    machine.process->spawn(run_node_stop(machine));
  } else {
    crash_machine(machine, CrashMode::kKill);
  }
}

Task<> SimulatedCluster::run_node_stop(Machine& machine) {
  machine.is_stopping = true;
  exit_process(machine, co_await machine.node->stop());
}

void SimulatedCluster::exit_process(Machine& machine, const Status& status) {
  const std::optional<std::string>& suffix = machine.permitted_exit_suffix;
  if (!status && !machine.has_disk_failed &&
      !(suffix && status.error().message.ends_with(*suffix))) {
    report.add_violation("process={} exited: {}", machine.name, status.error().message);
  }
  simulator.schedule_event(0s, [this, &machine, stop_count = machine.stop_count] {
    if (machine.stop_count == stop_count) crash_machine(machine, CrashMode::kKill);
  });
}

void SimulatedCluster::set_paused(Machine& machine, bool is_paused) {
  if (!machine.process || machine.process->is_paused() == is_paused) return;
  record_change(machine);
  is_paused ? machine.process->pause() : machine.process->resume();
}

void SimulatedCluster::set_disk_stalled(Machine& machine, bool is_stalled) {
  if (machine.is_disk_stalled == is_stalled) return;
  record_change(machine);
  machine.is_disk_stalled = machine.get_faulty_disk().get_options().is_stalled = is_stalled;
}

void SimulatedCluster::set_disk_saturated(Machine& machine,
                                          std::optional<DeviceModel> remaining_capacity) {
  record_change(machine);
  machine.is_disk_saturated = remaining_capacity.has_value();
  machine.get_faulty_disk().get_options().device =
      remaining_capacity ? remaining_capacity : options_.node_device;
}

void SimulatedCluster::set_free_bytes(Machine& machine, std::optional<std::uint64_t> free_bytes) {
  record_change(machine);
  machine.is_disk_full = free_bytes.has_value();
  machine.get_faulty_disk().get_options().capacity_bytes =
      free_bytes ? machine.get_faulty_disk().get_used_bytes() + *free_bytes
                 : SimulatedDiskOptions{}.capacity_bytes;
}

void SimulatedCluster::reset_connections(Machine& machine) {
  simulator.get_network().reset_connections(machine.address.host);
}

void SimulatedCluster::replace_disk(Machine& machine, const SimulatedDisk::Snapshot& contents) {
  crash_machine(machine, CrashMode::kKill);
  ++machine.disk_damage_count;
  set_free_bytes(machine, std::nullopt);
  machine.disk->restore_snapshot(contents);
}

void SimulatedCluster::destroy_machine(Machine& machine) {
  crash_machine(machine, CrashMode::kPowerLoss);
  replace_disk(machine, {});
  machine.is_destroyed = true;
}

SimulatedCluster::PartitionHandle SimulatedCluster::add_partition(Partition partition) {
  if (partition.peers.empty()) partition.peers = list_machines();
  std::erase_if(partition.peers,
                [&](const Machine* peer) { return contains_machine(partition.victims, peer); });
  for (Machine* victim : partition.victims) ++victim->partition_count;
  block_links(partition);
  return partitions_.insert(partitions_.end(), std::move(partition));
}

void SimulatedCluster::remove_partition(PartitionHandle partition) {
  for (Machine* victim : partition->victims) {
    --victim->partition_count;
    record_change(*victim);
  }
  partitions_.erase(partition);
  ++reconnection_count_;
  simulator.get_network().heal_partitions();
  for (const Partition& remaining : partitions_) block_links(remaining);
}

void SimulatedCluster::block_links(const Partition& partition) {
  SimulatedNetwork& network = simulator.get_network();
  std::vector<std::uint32_t> sources = list_hosts(partition.victims);
  std::vector<std::uint32_t> destinations = list_hosts(partition.peers);
  if (partition.direction == Partition::Direction::kBoth) {
    network.partition_hosts(sources, destinations);
    return;
  }
  if (partition.direction == Partition::Direction::kInbound) std::swap(sources, destinations);
  for (const std::uint32_t source : sources) {
    for (const std::uint32_t destination : destinations) network.block_link(source, destination);
  }
}

int SimulatedCluster::count_reachable_monitors(const Machine& machine) const {
  return std::ranges::count_if(monitors_, [&](const Machine* monitor) {
    return monitor->process && std::ranges::none_of(partitions_, [&](const Partition& partition) {
             const auto separates = [&](const Machine* victim, const Machine* peer) {
               return contains_machine(partition.victims, victim) &&
                      contains_machine(partition.peers, peer);
             };
             return separates(&machine, monitor) || separates(monitor, &machine);
           });
  });
}

bool SimulatedCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = simulator.get_time() + timeout;
  while (report.violation.empty()) {
    if (predicate()) return true;
    if (simulator.get_time() >= deadline) break;
    simulator.run_for(kPollInterval);
  }
  return false;
}

MachineList SimulatedCluster::list_machines() const {
  MachineList machines = monitors_;
  machines.insert(machines.end(), nodes_.begin(), nodes_.end());
  machines.insert(machines.end(), gateways_.begin(), gateways_.end());
  return machines;
}

MachineList SimulatedCluster::list_rack_machines(const std::string& rack) const {
  MachineList machines = list_machines();
  std::erase_if(machines, [&](const Machine* machine) { return machine->rack != rack; });
  return machines;
}

MachineList SimulatedCluster::list_owners(const ObjectKey& key) const {
  MachineList owners;
  for (const SlotAssignment& slot : get_map().get_group(get_group_of_key(get_map(), key)).slots) {
    owners.push_back(&get_node(slot.owner));
  }
  return owners;
}

void SimulatedCluster::observe_map(Machine& monitor, const ClusterMap& map) {
  const ClusterMap& previous = get_map();
  const auto [entry, is_new] = maps_.try_emplace(map.epoch, map);
  if (!is_new && entry->second != map) {
    report.add_violation("P4: monitor={} has another map of epoch={}", monitor.name, map.epoch);
  }
  if (map.epoch <= previous.epoch) return;
  if (std::exchange(leader_, &monitor) != &monitor) report.count_event("map: new leader");
  for (const MapObserver& observer : map_observers_) observer(previous, entry->second);
}

}  // namespace dodeca
