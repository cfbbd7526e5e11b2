#include "simulation/cluster/harness/fault_injector.h"

#include <algorithm>

namespace dodeca {
namespace {

// Of the steps of a fault that are not undo actions.
constexpr Duration kMaxStepDelay = 2s;
// The workload is stalled if fewer than kMinProgressCount operations complete in kStallTimeout.
constexpr std::uint64_t kMinProgressCount = 20;
constexpr Duration kStallTimeout = 60s;

CrashMode draw_crash_mode(Random& random) {
  return draw_choice(random, {CrashMode::kKill, CrashMode::kPowerLoss});
}

Partition::Direction draw_direction(Random& random) {
  using enum Partition::Direction;
  return draw_choice(random, {kBoth, kOutbound, kInbound});
}

Task<> fetch_recent_map(ClusterConnection& connection) {
  std::ignore = co_await connection.fetch_recent_map(connection.get_runtime().get_time() + 1s);
}

Task<> declare_node_lost(ClusterConnection& connection, std::string name) {
  std::ignore = co_await connection.call_leader(
      ChangeNodeRequest{NodeAction::kDeclareLost, std::move(name), /*may_share_rack=*/true},
      connection.get_runtime().get_time() + 10s);
}

MachineList subtract_machines(MachineList machines, const MachineList& excluded) {
  std::erase_if(machines,
                [&](Machine* machine) { return std::ranges::count(excluded, machine) > 0; });
  return machines;
}

}  // namespace

std::span<const FaultInjector::FaultKind> FaultInjector::get_fault_kinds() {
  static constexpr FaultKind kKinds[] = {
      {"node killed", 4, &FaultInjector::kill_node},
      {"node loses power", 4, &FaultInjector::cut_node_power},
      {"node stopped", 2, &FaultInjector::stop_node},
      {"rack loses power", 2, &FaultInjector::cut_rack_power},
      {"cluster loses power", 1, &FaultInjector::cut_cluster_power},
      {"monitor crashes", 3, &FaultInjector::crash_monitor},
      {"monitor rolled back", 2, &FaultInjector::roll_back_monitor},
      {"gateway crashes", 1, &FaultInjector::crash_gateway},
      {"gateway interrupted in a write", 6, &FaultInjector::interrupt_write},
      {"commit delayed across a map change", 4, &FaultInjector::delay_commit},
      {"cached read reaches only outdated owners", 5, &FaultInjector::read_from_outdated_owners},
      {"old disk", 4, &FaultInjector::install_old_disk},
      {"empty disk", 3, &FaultInjector::install_empty_disk},
      {"one of two directories is old or empty", 5, &FaultInjector::replace_one_directory},
      {"index lost", 2, &FaultInjector::remove_index},
      {"node destroyed", 1, &FaultInjector::destroy_node},
      {"bit flips", 2, &FaultInjector::flip_bits},
      {"process paused", 4, &FaultInjector::pause_process},
      {"disk stalled", 3, &FaultInjector::stall_disk},
      {"disk saturated", 2, &FaultInjector::saturate_disk},
      {"CPUs saturated", 2, &FaultInjector::saturate_cpus},
      {"disk fails", 2, &FaultInjector::fail_disk},
      {"disk refuses new files", 2, &FaultInjector::refuse_new_files},
      {"disk full", 3, &FaultInjector::fill_disk},
      {"wall clock jumps", 2, &FaultInjector::shift_wall_clock},
      {"connections reset", 3, &FaultInjector::reset_connections},
      {"partition of a rack", 2, &FaultInjector::partition_rack},
      {"partition at random", 1, &FaultInjector::partition_randomly},
      {"partition of the monitors", 2, &FaultInjector::partition_monitors},
      {"partition in one direction", 3, &FaultInjector::partition_one_way},
      {"partition of a gateway from nodes", 5, &FaultInjector::cut_gateway_links},
  };
  return kKinds;
}

FaultInjector::FaultInjector(CheckedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.simulator.get_random()),
      mean_interval_(draw_choice(random_, {150ms, 500ms, 1500ms})),
      max_duration_(draw_choice(random_, {1s, 5s, 15s})),
      max_active_count_(draw_choice(random_, {1, 2, 2, 3, 4, 8})),
      targeting_probability_(draw_choice(random_, {0.0, 0.2, 0.7})) {
  const double enabled_probability = draw_choice(random_, {0.15, 0.4, 0.8});
  while (weighted_kinds_.empty()) {
    for (const FaultKind& kind : get_fault_kinds()) {
      if (!random_.draw_bool(enabled_probability)) continue;
      weighted_kinds_.insert(weighted_kinds_.end(), kind.weight, &kind);
    }
  }
  cluster.add_map_observer(std::bind_front(&FaultInjector::observe_map, this));
}

void FaultInjector::start_faults() {
  is_enabled_ = true;
  for (const Machine* machine : cluster_.list_machines()) save_snapshot(*machine);
  schedule_next_fault();
}

void FaultInjector::stop_faults() {
  is_enabled_ = false;
  for (const auto& [id, undo] : std::exchange(undo_actions_, {})) undo();
  cluster_.simulator.run_for(kMaxStepDelay);
  if (destroyed_node_ == nullptr) return;
  // With 12 racks, a lost node is rebuilt inside its rack.
  replacement_node_ = &cluster_.add_node(destroyed_node_->rack);
}

// A node owns one slot of a group. If the replacement gets another slot of a group first, the
// destroyed node's slot may have no eligible destination, and an operator has to add a node.
void FaultInjector::renew_replacement_node(const ClusterMap& map) {
  if (replacement_node_ == nullptr) return;
  const auto owns_slot = [&](const PlacementGroup& group, const Machine* machine) {
    return std::ranges::any_of(group.slots, [&](const SlotAssignment& slot) {
      return map.get_node(slot.owner).name == machine->name;
    });
  };
  if (std::ranges::none_of(map.groups, [&](const PlacementGroup& group) {
        return owns_slot(group, destroyed_node_) && owns_slot(group, replacement_node_);
      })) {
    return;
  }
  replacement_node_ = nullptr;
  cluster_.report.count_event("command: add second replacement node");
  cluster_.simulator.schedule_event(
      0s, [this] { replacement_node_ = &cluster_.add_node(destroyed_node_->rack); });
}

void FaultInjector::schedule_next_fault() {
  cluster_.simulator.schedule_event(random_.draw_duration(0s, 2 * mean_interval_), [this] {
    if (!is_enabled_) return;
    if (random_.draw_bool(0.3)) save_snapshot(draw_victim());
    inject_random_fault();
    schedule_next_fault();
  });
}

// Faults that follow each other too closely can keep every operation from completing.
bool FaultInjector::should_skip_fault() {
  const std::uint64_t completed_count = cluster_.workload.get_completed_count();
  if (completed_count >= min_completed_count_) {
    min_completed_count_ = completed_count + kMinProgressCount;
    stall_deadline_ = cluster_.simulator.get_time() + kStallTimeout;
  }
  if (cluster_.simulator.get_time() < stall_deadline_ || ++postponed_count_ % 16 == 0) return false;
  cluster_.report.count_event("run: faults skipped in a stall");
  return true;
}

void FaultInjector::inject_random_fault() {
  if (!is_enabled_ || undo_actions_.size() >= max_active_count_) return;
  if (should_skip_fault()) return;
  const FaultKind& kind = *random_.draw_element(weighted_kinds_);
  if (!(this->*kind.inject)()) return;
  log_info("fault: {}", kind.name);
  cluster_.report.count_event(std::string("fault: ") + kind.name);
  cluster_.workload.start_burst(cluster_.workload.draw_key_index());
}

// The steps of a move, a barrier or a checkpoint are too short for faults at random times.
void FaultInjector::observe_map(const ClusterMap& previous, const ClusterMap& next) {
  renew_replacement_node(next);
  MachineList participants;
  for (const ShardId shard : list_map_shards(previous)) {
    const SlotAssignment& before = previous.get_slot(shard);
    const SlotAssignment& after = next.get_slot(shard);
    if (previous.get_group(shard.group).checkpoint != next.get_group(shard.group).checkpoint) {
      participants.push_back(&cluster_.get_node(after.owner));
    }
    if (before.owner != after.owner && random_.draw_bool(targeting_probability_ / 4)) {
      cluster_.simulator.schedule_event(
          draw_round_trip_delay(),
          [this, shard, owner = after.owner] { displace_new_owner(shard, owner); });
    }
    if (before.previous_holder == after.previous_holder) continue;
    participants.push_back(&cluster_.get_node(after.owner));
    participants.push_back(&cluster_.get_node(before.owner));
  }
  if (participants.empty() && previous.barrier == next.barrier) return;
  participants.push_back(&cluster_.get_leader());
  cluster_.workload.start_burst(cluster_.workload.draw_key_index());
  if (!random_.draw_bool(targeting_probability_)) return;
  cluster_.simulator.schedule_event(draw_round_trip_delay(), [this, participants] {
    targets_ = participants;
    inject_random_fault();
    targets_.clear();
  });
}

// Kills `owner` before its release and declares it lost, so that its slot gets a further holder.
void FaultInjector::displace_new_owner(ShardId shard, NodeId owner) {
  const ClusterMap& map = cluster_.get_map();
  const SlotAssignment& slot = map.get_slot(shard);
  if (!is_enabled_ || slot.owner != owner || slot.previous_holder == kNoNode ||
      undo_actions_.size() > max_active_count_ || should_skip_fault()) {
    return;
  }
  Machine& node = cluster_.get_node(owner);
  if (!crash_machines({&node}, CrashMode::kKill)) return;
  cluster_.report.count_event("fault: new owner killed and declared lost");
  cluster_.map_checker.allow_rebuild(node.name);
  cluster_.get_operator().process->spawn(
      declare_node_lost(*cluster_.get_operator().connection, node.name));
}

void FaultInjector::schedule_undo(std::function<void()> undo) {
  const std::uint64_t id = ++fault_count_;
  undo_actions_[id] = std::move(undo);
  const Duration limit = max_duration_ / draw_choice(random_, {1, 1, 4, 32});
  cluster_.simulator.schedule_event(random_.draw_duration(0s, limit), [this, id] {
    if (auto action = undo_actions_.extract(id)) {
      action.mapped()();
      cluster_.workload.start_burst(cluster_.workload.draw_key_index());
    }
  });
}

void FaultInjector::schedule_restart(const MachineList& machines) {
  const Duration window = draw_choice<Duration>(random_, {1ms, 1s});
  schedule_undo([this, machines, window] {
    for (Machine* machine : machines) {
      cluster_.simulator.schedule_event(random_.draw_duration(0s, window),
                                        [this, machine] { cluster_.start_machine(*machine); });
    }
  });
}

void FaultInjector::hold_partition(Partition partition) {
  schedule_undo([this, handle = cluster_.add_partition(std::move(partition))] {
    cluster_.remove_partition(handle);
  });
}

Duration FaultInjector::draw_round_trip_delay() {
  return random_.draw_duration(0s, 3 * cluster_.get_options().get_max_step_latency());
}

Machine& FaultInjector::draw_victim(MachineKind kind) {
  MachineList candidates = targets_;
  const auto keep_kind = [&] {
    std::erase_if(candidates, [&](const Machine* machine) { return machine->kind != kind; });
  };
  keep_kind();
  if (candidates.empty()) {
    if (kind == MachineKind::kMonitor && random_.draw_bool(0.5)) return cluster_.get_leader();
    candidates = cluster_.list_machines();
    keep_kind();
  }
  return *random_.draw_element(candidates);
}

Machine& FaultInjector::draw_victim() {
  using enum MachineKind;
  return draw_victim(draw_choice(random_, {kNode, kNode, kNode, kMonitor, kGateway}));
}

MachineList FaultInjector::draw_subset(MachineList machines, std::size_t max_count) {
  random_.shuffle_elements(machines);
  machines.resize(random_.draw_between(1, std::min(max_count, machines.size())));
  return machines;
}

void FaultInjector::save_snapshot(const Machine& machine) {
  snapshots_[machine.address] = machine.disk->take_snapshot();
}

bool FaultInjector::crash_machines(const MachineList& machines, CrashMode mode) {
  for (Machine* machine : machines) cluster_.crash_machine(*machine, mode);
  schedule_restart(machines);
  return true;
}

bool FaultInjector::kill_node() {
  return crash_machines({&draw_victim(MachineKind::kNode)}, CrashMode::kKill);
}

bool FaultInjector::cut_node_power() {
  return crash_machines({&draw_victim(MachineKind::kNode)}, CrashMode::kPowerLoss);
}

bool FaultInjector::stop_node() {
  Machine& node = draw_victim(MachineKind::kNode);
  cluster_.stop_node(node);
  schedule_restart({&node});
  return true;
}

bool FaultInjector::cut_rack_power() {
  return crash_machines(cluster_.list_rack_machines(draw_victim(MachineKind::kNode).rack),
                        CrashMode::kPowerLoss);
}

bool FaultInjector::cut_cluster_power() {
  MachineList machines = cluster_.list_machines();
  // Gateways that survive keep their writes in flight.
  if (random_.draw_bool(0.5)) machines.resize(machines.size() - cluster_.get_gateways().size());
  return crash_machines(machines, CrashMode::kPowerLoss);
}

bool FaultInjector::crash_monitor() {
  return crash_machines({&draw_victim(MachineKind::kMonitor)}, draw_crash_mode(random_));
}

bool FaultInjector::roll_back_monitor() {
  if (std::exchange(has_unrecovered_rollback_, true)) return false;
  Machine& monitor = draw_victim(MachineKind::kMonitor);
  cluster_.replace_disk(
      monitor, random_.draw_bool(0.3) ? SimulatedDisk::Snapshot{} : snapshots_[monitor.address]);
  schedule_restart({&monitor});
  cluster_.get_operator().process->spawn(wait_for_recovery(monitor));
  return true;
}

Task<> FaultInjector::wait_for_recovery(Machine& monitor) {
  ClusterConnection& connection = *cluster_.get_operator().connection;
  while (has_unrecovered_rollback_) {
    co_await connection.get_runtime().sleep_for(500ms);
    const auto reply =
        co_await connection.get_rpc_client().call(monitor.address, ProbeRequest{}, 1s);
    has_unrecovered_rollback_ = !reply || !reply->is_recovered;
  }
}

bool FaultInjector::crash_gateway() {
  return crash_machines({&draw_victim(MachineKind::kGateway)}, draw_crash_mode(random_));
}

Operation FaultInjector::draw_write() {
  Operation write = cluster_.workload.draw_operation(cluster_.workload.draw_key_index());
  write.kind = random_.draw_bool(0.8) ? OperationKind::kPut : OperationKind::kDelete;
  return write;
}

void FaultInjector::schedule_step(Duration delay, std::function<void()> step) {
  cluster_.simulator.schedule_event(delay, [this, step = std::move(step)] {
    if (is_enabled_) step();
  });
}

void FaultInjector::start_read(int key_index) {
  Operation read = cluster_.workload.draw_operation(key_index);
  read.kind =
      draw_choice(random_, {OperationKind::kGet, OperationKind::kHead, OperationKind::kList});
  cluster_.workload.start_operation(read);
}

void FaultInjector::hold_partition_for(Duration duration, Partition partition) {
  cluster_.simulator.schedule_event(duration,
                                    [this, handle = cluster_.add_partition(std::move(partition))] {
                                      cluster_.remove_partition(handle);
                                    });
}

// A gateway sends no commit until its majority probe is answered.
Duration FaultInjector::start_write_with_delayed_commit(const Operation& write) {
  const Duration delay = 3 * cluster_.get_options().get_max_step_latency();
  // Under a map that is not recent, a write would wait for the monitors before its stage.
  write.gateway->process->spawn(fetch_recent_map(*write.gateway->connection));
  schedule_step(delay, [=, this] {
    hold_partition_for(delay, {{write.gateway}, cluster_.get_monitors()});
    cluster_.workload.start_operation(write);
  });
  return 2 * delay + 1us;
}

// Leaves a commit on a few owners, and reads its key with those owners and then without them.
bool FaultInjector::interrupt_write() {
  const Operation write = draw_write();
  if (!write.gateway->is_running()) return false;
  const MachineList owners = cluster_.list_owners(cluster_.workload.get_key(write.key_index));
  const MachineList reached = draw_subset(owners, draw_choice(random_, {4, 4, 11}));
  const Duration commit_delay = start_write_with_delayed_commit(write);
  const Duration step = 4 * cluster_.get_options().get_max_step_latency();
  schedule_step(random_.draw_bool(0.7) ? commit_delay : draw_round_trip_delay() / 8, [=, this] {
    hold_partition(
        {{write.gateway}, subtract_machines(owners, reached), Partition::Direction::kOutbound});
  });
  schedule_step(commit_delay + step, [=, this] {
    if (random_.draw_bool(0.7)) crash_machines({write.gateway}, draw_crash_mode(random_));
    start_read(write.key_index);
  });
  schedule_step(commit_delay + 3 * step, [=, this] {
    if (std::ssize(reached) <= kParitySlotCount) hold_partition({reached, cluster_.get_gateways()});
    start_read(write.key_index);
  });
  return true;
}

// Holds a commit in the network or in the owners' disk queues while the map of its group changes
// and its gateway does not learn of that.
bool FaultInjector::delay_commit() {
  if (cluster_.simulator.get_time() < next_commit_delay_time_) return false;
  next_commit_delay_time_ = cluster_.simulator.get_time() + 3s;
  const Operation write = draw_write();
  if (!write.gateway->is_running()) return false;
  const MachineList owners = cluster_.list_owners(cluster_.workload.get_key(write.key_index));
  MachineList missed = owners;
  random_.shuffle_elements(missed);
  missed.resize(kSlotCount - kWriteQuorum);
  const MachineList reached = subtract_machines(owners, missed);
  const Duration duration = random_.draw_duration(200ms, 1s);
  const Duration commit_delay = start_write_with_delayed_commit(write);
  // A barrier can pass stalled disks only if they have no other write to pull.
  cluster_.workload.suspend_bursts(commit_delay + duration);
  const Duration step = 2 * cluster_.get_options().get_max_step_latency();
  schedule_step(commit_delay, [=, this] {
    hold_partition_for(duration + 3 * step, {missed, {write.gateway}});
    if (random_.draw_bool(0.5)) {
      hold_partition_for(duration, {{write.gateway}, reached});
      return;
    }
    for (Machine* owner : reached) cluster_.set_disk_stalled(*owner, true);
    cluster_.simulator.schedule_event(duration, [=, this] {
      for (Machine* owner : reached) cluster_.set_disk_stalled(*owner, false);
    });
  });
  schedule_step(commit_delay + step, [=, this] {
    hold_partition_for(duration + 2 * step, {{write.gateway}, cluster_.get_monitors()});
    change_group_map(*random_.draw_element(reached));
  });
  return true;
}

bool FaultInjector::read_from_outdated_owners() {
  const Operation write = draw_write();
  const MachineList readers = subtract_machines(cluster_.get_gateways(), {write.gateway});
  const Operation read{draw_choice(random_, {OperationKind::kGet, OperationKind::kHead}),
                       random_.draw_element(readers), write.key_index};
  if (!cluster_.get_options().uses_validated_reads()) return false;
  const Duration step = 4 * cluster_.get_options().get_max_step_latency();
  cluster_.workload.suspend_bursts(3 * step);
  schedule_step(step, [=, this] { cluster_.workload.start_operation(read); });
  // Enough for the cache to regard a frequently written key as stable.
  schedule_step(2 * step, [=, this] {
    for (int count = 0; count < 10; ++count) cluster_.workload.start_operation(read);
  });
  schedule_step(3 * step, [=, this] { hide_write_from_read(write, read); });
  return true;
}

// Stages `write` on only 10 owners, possibly commits it on only 8, and reads it on its gateway.
// `read` then reaches only the owners that have missed the most.
void FaultInjector::hide_write_from_read(const Operation& write, const Operation& read) {
  if (!write.gateway->is_running()) return;
  MachineList owners = cluster_.list_owners(cluster_.workload.get_key(write.key_index));
  random_.shuffle_elements(owners);
  const auto take_owners = [&](int count) {
    return MachineList(owners.begin(), owners.begin() + count);
  };
  const MachineList unstaged = take_owners(kSlotCount - kWriteQuorum);
  const MachineList uncommitted =
      take_owners(kSlotCount - draw_choice(random_, {kWriteQuorum, kReadQuorum}));
  const MachineList unreachable =
      subtract_machines(owners, take_owners(draw_choice(random_, {2, 2, 3, 3, 4, 6})));
  const Duration step = 4 * cluster_.get_options().get_max_step_latency() + 40ms;
  const Duration commit_delay = start_write_with_delayed_commit(write);
  const Duration read_delay = commit_delay + 3 * step;
  cluster_.workload.suspend_bursts(read_delay);
  hold_partition_for(read_delay + 4 * step, {{write.gateway}, unstaged});
  schedule_step(commit_delay,
                [=, this] { hold_partition_for(7 * step, {{write.gateway}, uncommitted}); });
  schedule_step(commit_delay + step, [=, this] {
    cluster_.workload.start_operation({OperationKind::kHead, write.gateway, write.key_index});
  });
  if (random_.draw_bool(0.3)) {
    schedule_step(commit_delay + 2 * step, [=, this] { change_group_map(*owners.back()); });
  }
  schedule_step(read_delay, [=, this] {
    hold_partition_for(4 * step, {{read.gateway}, unreachable});
    cluster_.workload.start_operation(read);
  });
}

void FaultInjector::change_group_map(Machine& owner) {
  if (random_.draw_bool(0.7)) {
    cluster_.get_operator().process->spawn(request_lease(owner.name));
    return;
  }
  if (random_.draw_bool(0.5) && cluster_.damage.can_damage_node(owner)) {
    cluster_.damage.record_damage(owner, /*is_latent=*/false);
    cluster_.replace_disk(owner, snapshots_[owner.address]);
  }
  cluster_.crash_machine(owner, CrashMode::kKill);
  cluster_.set_disk_stalled(owner, false);
  cluster_.start_machine(owner);
}

Task<> FaultInjector::request_lease(std::string node_name) {
  ClusterConnection& connection = *cluster_.get_operator().connection;
  std::ignore =
      co_await connection.call_leader(RequestMaintenanceRequest{{{std::move(node_name)}}, 2s},
                                      connection.get_runtime().get_time() + 1s);
}

bool FaultInjector::install_old_disk() { return replace_node_disk(/*is_empty=*/false); }

bool FaultInjector::install_empty_disk() { return replace_node_disk(/*is_empty=*/true); }

bool FaultInjector::replace_node_disk(bool is_empty) {
  Machine& node = draw_victim(MachineKind::kNode);
  if (!cluster_.damage.can_damage_node(node)) return false;
  cluster_.damage.record_damage(node, /*is_latent=*/false);
  cluster_.replace_disk(node, is_empty ? SimulatedDisk::Snapshot{} : snapshots_[node.address]);
  schedule_restart({&node});
  return true;
}

bool FaultInjector::replace_one_directory() {
  Machine& node = draw_victim(MachineKind::kNode);
  if (node.disk->find_slow_disk() == nullptr || !cluster_.damage.can_damage_node(node))
    return false;
  SimulatedDisk::Snapshot fast =
      random_.draw_bool(0.4) ? SimulatedDisk::Snapshot{} : snapshots_[node.address];
  SimulatedDisk::Snapshot other = node.disk->take_snapshot();
  if (random_.draw_bool(0.5)) std::swap(fast, other);
  fast.slow_disk = other.slow_disk;
  // A node refuses the directories of two different pairs.
  if (fast.files.contains("paired-as-fast") && fast.slow_disk &&
      fast.slow_disk->files.contains("paired-as-data") &&
      fast.files.at("paired-as-fast").read_bytes(0, SIZE_MAX) !=
          fast.slow_disk->files.at("paired-as-data").read_bytes(0, SIZE_MAX)) {
    return false;
  }
  cluster_.damage.record_damage(node, /*is_latent=*/false);
  cluster_.replace_disk(node, fast);
  schedule_restart({&node});
  return true;
}

bool FaultInjector::remove_index() {
  Machine& node = draw_victim(MachineKind::kNode);
  if (!cluster_.damage.can_damage_node(node)) return false;
  cluster_.damage.record_damage(node, /*is_latent=*/false);
  cluster_.crash_machine(node, CrashMode::kPowerLoss);
  SimulatedDisk::Snapshot contents = node.disk->take_snapshot();
  contents.indexes.clear();
  cluster_.replace_disk(node, contents);
  schedule_restart({&node});
  return true;
}

bool FaultInjector::destroy_node() {
  Machine& node = draw_victim(MachineKind::kNode);
  if (destroyed_node_ != nullptr || !cluster_.damage.can_damage_node(node)) return false;
  cluster_.damage.record_damage(node, /*is_latent=*/false);
  cluster_.destroy_machine(node);
  destroyed_node_ = &node;
  return true;
}

bool FaultInjector::flip_bits() {
  Machine& node = draw_victim(MachineKind::kNode);
  if (!cluster_.damage.can_damage_node(node)) return false;
  for (int count = draw_choice(random_, {1, 5, 50}); count > 0; --count) {
    if (!node.disk->flip_random_bit("segment")) return false;  // Every segment is empty.
    if (SimulatedDisk* slow_disk = node.disk->find_slow_disk())
      slow_disk->flip_random_bit("segment");
  }
  cluster_.damage.record_damage(node, /*is_latent=*/true);
  if (node.node != nullptr) {
    node.has_bit_flip_before_replay = true;
  } else {
    ++node.disk_damage_count;
  }
  return true;
}

bool FaultInjector::pause_process() {
  Machine& machine = draw_victim();
  cluster_.set_paused(machine, true);
  schedule_undo([this, &machine] { cluster_.set_paused(machine, false); });
  return true;
}

bool FaultInjector::stall_disk() {
  Machine& machine =
      draw_victim(random_.draw_bool(0.8) ? MachineKind::kNode : MachineKind::kMonitor);
  cluster_.set_disk_stalled(machine, true);
  schedule_undo([this, &machine] { cluster_.set_disk_stalled(machine, false); });
  return true;
}

bool FaultInjector::saturate_disk() {
  Machine& machine = draw_victim(MachineKind::kNode);
  if (machine.is_disk_saturated) return false;
  cluster_.set_disk_saturated(machine,
                              draw_choice(random_, {kHardDiskModel, DeviceModel{40ms, 4'000'000}}));
  schedule_undo([this, &machine] { cluster_.set_disk_saturated(machine, std::nullopt); });
  return true;
}

// Slows the background work of every running node to its minimum.
bool FaultInjector::saturate_cpus() {
  const auto set_cpu_delay = [this](Duration delay) {
    for (Machine* machine : cluster_.get_nodes()) {
      if (machine->process) machine->process->set_cpu_delay(delay);
    }
  };
  set_cpu_delay(5ms);
  schedule_undo([set_cpu_delay] { set_cpu_delay({}); });
  return true;
}

// The process exits, and starts again with whatever the page cache holds.
bool FaultInjector::fail_disk() {
  Machine& machine =
      draw_victim(random_.draw_bool(0.7) ? MachineKind::kNode : MachineKind::kMonitor);
  SimulatedDiskOptions& options = machine.get_faulty_disk().get_options();
  if (machine.disk->get_options().creation_error) return false;
  (random_.draw_bool(0.5) ? options.write_failure_probability : options.sync_failure_probability) =
      0.3;
  machine.has_disk_failed = true;
  schedule_undo([this, &machine, &options] {
    options.write_failure_probability = options.sync_failure_probability = 0;
    cluster_.crash_machine(machine, draw_crash_mode(random_));
    // After an overlapping fault of this kind has ended, refuse_new_files may have begun.
    machine.has_disk_failed = machine.disk->get_options().creation_error.has_value();
    cluster_.start_machine(machine);
  });
  return true;
}

// The file system turns read-only, or only its directory does, or it has no free inode.
bool FaultInjector::refuse_new_files() {
  Machine& machine = draw_victim(MachineKind::kNode);
  if (machine.has_disk_failed) return false;
  SimulatedDiskOptions& options = machine.disk->get_options();
  const int kind = draw_choice(random_, {0, 1, 2});
  options.creation_error = kind == 0 ? ErrorCode::kNoSpace : ErrorCode::kIoError;
  options.write_failure_probability = kind == 2 ? 1 : 0;
  machine.has_disk_failed = true;
  schedule_undo([this, &machine, &options] {
    options.creation_error.reset();
    options.write_failure_probability = 0;
    cluster_.crash_machine(machine, draw_crash_mode(random_));
    machine.has_disk_failed = false;
    cluster_.start_machine(machine);
  });
  return true;
}

// Another program takes all or nearly all free space of a node's file system.
bool FaultInjector::fill_disk() {
  Machine& machine = draw_victim(MachineKind::kNode);
  if (machine.node == nullptr || machine.is_disk_full) return false;
  cluster_.set_free_bytes(machine, draw_choice(random_, {0, 4 << 10, 256 << 10}));
  schedule_undo([this, &machine] { cluster_.set_free_bytes(machine, std::nullopt); });
  return true;
}

bool FaultInjector::shift_wall_clock() {
  using enum MachineKind;
  Machine& machine = draw_victim(draw_choice(random_, {kGateway, kGateway, kMonitor, kNode}));
  if (!machine.process) return false;
  const auto limit = draw_choice<Duration>(random_, {1min, 24h, 365 * 24h});
  machine.process->shift_wall_clock(random_.draw_duration(-limit, limit));
  return true;
}

bool FaultInjector::reset_connections() {
  cluster_.reset_connections(draw_victim());
  return true;
}

bool FaultInjector::partition_rack() {
  const MachineKind kind = draw_choice(random_, {MachineKind::kNode, MachineKind::kMonitor});
  MachineList machines = cluster_.list_rack_machines(draw_victim(kind).rack);
  if (random_.draw_bool(0.5)) machines.push_back(&draw_victim(MachineKind::kGateway));
  hold_partition({machines});
  return true;
}

bool FaultInjector::partition_randomly() {
  const MachineList machines = cluster_.list_machines();
  hold_partition({draw_subset(machines, machines.size() / 2)});
  return true;
}

// The side without a monitor majority can have every node.
bool FaultInjector::partition_monitors() {
  MachineList monitors = cluster_.get_monitors();
  random_.shuffle_elements(monitors);
  monitors.resize(random_.draw_between(monitors.size() / 2 + 1, monitors.size()));
  if (random_.draw_bool(0.5)) {
    hold_partition({monitors});
  } else {
    hold_partition({{&draw_victim()}, monitors, draw_direction(random_)});
  }
  return true;
}

bool FaultInjector::partition_one_way() {
  using enum Partition::Direction;
  const MachineList peers =
      random_.draw_bool(0.5) ? MachineList{} : draw_subset(cluster_.list_machines(), SIZE_MAX);
  hold_partition({{&draw_victim()}, peers, draw_choice(random_, {kOutbound, kInbound})});
  return true;
}

// The monitors do not notice, so writes reach fewer owners than the map shows as available.
bool FaultInjector::cut_gateway_links() {
  hold_partition({draw_subset(cluster_.get_nodes(), draw_choice(random_, {2, 2, 4})),
                  draw_subset(cluster_.get_gateways(), SIZE_MAX), draw_direction(random_)});
  return true;
}

}  // namespace dodeca
