#pragma once

// The production monitors, nodes and object clients on one Simulator.

#include <deque>
#include <list>

#include "monitor/monitor.h"
#include "node/storage_node.h"
#include "object/object_client.h"
#include "protocol/admin_protocol.h"
#include "simulation/cluster/harness/run_report.h"
#include "store/store.h"
#include "support/simulated_disk.h"

namespace dodeca {

class NodeWatcher;

inline constexpr ClusterId kSimulatedClusterId{1};

// Makes every read of a clean version use the monitors.
inline const WitnessOptions kEagerWitness{.min_concurrency = 1, .min_owner_latency = {}};

struct ClusterOptions {
  // Of one message and one disk operation, without the long delays.
  Duration get_max_step_latency() const { return network.latency.maximum + disk_latency.maximum; }

  bool uses_validated_reads() const { return cache_bytes > 0 || copy_cache_bytes > 0; }

  int rack_count = 12;
  int node_count = 12;    // Node i is in rack i modulo rack_count.
  int monitor_count = 5;  // Monitor i is in rack i.
  int gateway_count = 2;  // Gateways are in no rack.
  std::uint32_t group_count = 4;
  std::uint64_t node_capacity_bytes = 1 << 30;
  std::map<std::string, std::string> settings;
  SimulatedNetworkOptions network;
  LatencyDistribution disk_latency;
  std::optional<DeviceModel> node_device;
  // See SimulatedDiskOptions. A node that has started must not wait for such a read.
  double index_miss_probability = 0;
  double index_filter_miss_probability = 0;
  std::uint64_t fast_capacity_bytes = 0;  // If set, each node has two directories.
  std::uint64_t reserve_file_bytes = 0;   // Of each node.
  std::size_t index_cache_bytes = 0;      // Of each node. 0 for the default.
  std::size_t cache_bytes = 0;            // Of each gateway.
  std::size_t copy_cache_bytes = 0;       // Of each node. If 0, the gateways use no read copies.
  // The first two gateways share their cache and its feeds, as the threads of one process do.
  bool shares_cache = false;
  WitnessOptions witness;
  std::size_t announcement_capacity = MonitorOptions{}.announcement_capacity;
  FeatureVersion initial_feature_version = kLatestFeatureVersion;
};

enum class MachineKind { kMonitor, kNode, kGateway };

// A host with one disk and at most one process. Change it only through SimulatedCluster.
struct Machine {
  bool is_running() const { return process && !process->is_paused(); }
  // Returns whether no fault has affected the machine from `time` on.
  bool is_healthy_since(TimePoint time) const {
    return is_running() && !is_stopping && !is_disk_stalled && !has_disk_failed && !is_disk_full &&
           !is_disk_saturated && partition_count == 0 && change_time < time;
  }

  // The one that stalls, fails or fills.
  SimulatedDisk& get_faulty_disk() const {
    return has_faulty_slow_disk ? *disk->find_slow_disk() : *disk;
  }

  MachineKind kind = MachineKind::kNode;
  std::string name;
  std::string rack;
  Address address;
  std::unique_ptr<SimulatedDisk> disk;
  MonitorId added_monitor_id{};
  std::optional<std::uint64_t> capacity_bytes;  // Replaces node_capacity_bytes at the next start.
  std::unique_ptr<SimulatedProcess> process;    // Null while the machine is down.
  // Owned by `process`, and null until it has started.
  Monitor* monitor = nullptr;
  StorageNode* node = nullptr;
  ClusterConnection* connection = nullptr;
  ObjectClient* client = nullptr;
  NodeWatcher* node_watcher = nullptr;

  Epoch start_epoch = 0;         // The latest one when the process started.
  std::uint64_t stop_count = 0;  // Ends of a process, and changes of the disk while it is down.
  // Events that can remove a shard: disk replacements, and replays of a log with flipped bits.
  std::uint64_t disk_damage_count = 0;
  bool has_bit_flip_before_replay = false;  // The running store has not replayed the flipped bit.
  bool has_faulty_slow_disk = false;
  bool is_destroyed = false;
  bool is_stopping = false;
  bool is_disk_stalled = false;
  bool is_disk_saturated = false;
  bool is_disk_full = false;
  bool has_disk_failed = false;  // Set it to let the process exit with an I/O error.
  std::optional<std::string> permitted_exit_suffix;  // Of the message of one other error.
  int partition_count = 0;
  TimePoint change_time;  // The last start or end of a fault.
};

using MachineList = std::vector<Machine*>;

struct Partition {
  enum class Direction { kBoth, kOutbound, kInbound };  // What `victims` cannot send or receive.

  MachineList victims;
  MachineList peers;  // Empty for all other machines.
  Direction direction = Direction::kBoth;
};

class SimulatedCluster {
 public:
  using PartitionHandle = std::list<Partition>::iterator;
  // Runs in the task that first applies a committed map, so it must not crash a process.
  using MapObserver = std::function<void(const ClusterMap& previous, const ClusterMap& next)>;

  SimulatedCluster(std::uint64_t seed, ClusterOptions options);

  // Starts all machines, applies the settings, activates the placement and creates the bucket.
  Status bootstrap_cluster();
  Machine& add_node(const std::string& rack);
  // Returns a stopped monitor that is no founder, and that get_monitors and the config files omit.
  Machine& add_monitor(MonitorId id);
  // Makes the recovered `monitor` the only one for get_monitors, the checks and later starts.
  void replace_monitor_group(Machine& monitor);

  // The methods that change a machine must not be called from a task. Each does nothing if the
  // machine is already in the requested state.
  void start_machine(Machine& machine);
  void crash_machine(Machine& machine, CrashMode mode);
  // Lets a node announce its stop and close its store, then ends its process.
  void stop_node(Machine& machine);
  void set_paused(Machine& machine, bool is_paused);
  void set_disk_stalled(Machine& machine, bool is_stalled);
  // Leaves the node only `remaining_capacity` of its disk, which keeps completing requests. An
  // empty value ends the saturation.
  void set_disk_saturated(Machine& machine, std::optional<DeviceModel> remaining_capacity);
  // Limits the file system to its present content plus `free_bytes`, or ends the limit.
  void set_free_bytes(Machine& machine, std::optional<std::uint64_t> free_bytes);
  void reset_connections(Machine& machine);
  // Kills the process and installs `contents`. A node formats an empty disk when it starts.
  void replace_disk(Machine& machine, const SimulatedDisk::Snapshot& contents);
  // The machine loses its disk and never starts again.
  void destroy_machine(Machine& machine);
  PartitionHandle add_partition(Partition partition);
  void remove_partition(PartitionHandle partition);

  // The operator's process, which no fault affects. Its client has no cache.
  Machine& get_operator() { return *operator_; }
  // Sends `request` from the operator's process and runs the simulator until it completes.
  template <class Request>
  Result<typename Request::Response> call_leader(Request request, Duration timeout = 30s) {
    SimulatedProcess& process = *operator_->process;
    return simulator.run_task(process, operator_->connection->call_leader(
                                           std::move(request), process.get_time() + timeout));
  }
  // Runs the simulator, and evaluates `predicate` every 10 ms. Returns false after `timeout` or a
  // violation.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout);

  // The latest committed map, which no process but the leader may know yet.
  const ClusterMap& get_map() const { return maps_.rbegin()->second; }
  void add_map_observer(MapObserver observer) { map_observers_.push_back(std::move(observer)); }
  // `observer` receives the map on which each command for the next epoch is about to run.
  void set_command_observer(std::function<void(const ClusterMap&)> observer) {
    command_observer_ = std::move(observer);
  }
  const ClusterOptions& get_options() const { return options_; }
  BucketId get_bucket() const { return BucketId{1}; }

  const MachineList& get_monitors() const { return monitors_; }
  const MachineList& get_nodes() const { return nodes_; }
  const MachineList& get_gateways() const { return gateways_; }
  MachineList list_machines() const;
  MachineList list_rack_machines(const std::string& rack) const;
  // By slot.
  MachineList list_owners(const ObjectKey& key) const;
  Machine& get_node(NodeId id) const { return *nodes_by_name_.at(get_map().get_node(id).name); }
  // The monitor that first applied the latest map.
  Machine& get_leader() const { return *leader_; }

  // Counts the monitors that run, possibly paused, and have both links to `machine`.
  int count_reachable_monitors(const Machine& machine) const;
  // Advances whenever count_reachable_monitors may have increased.
  std::uint64_t get_reconnection_count() const { return reconnection_count_; }

  Simulator simulator;
  RunReport report;

 private:
  Machine& add_machine(MachineKind kind, std::string name, std::string rack);
  std::vector<Address> list_monitor_addresses() const;
  ObjectClientOptions make_client_options(Machine& gateway);
  Task<> run_monitor(Machine& machine);
  Task<> run_node(Machine& machine);
  Task<> run_node_stop(Machine& machine);
  void exit_process(Machine& machine, const Status& status);
  void observe_map(Machine& monitor, const ClusterMap& map);
  void block_links(const Partition& partition);
  void record_change(Machine& machine) { machine.change_time = simulator.get_time(); }

  ClusterOptions options_;
  std::map<Epoch, ClusterMap> maps_{{0, {}}};
  std::vector<MapObserver> map_observers_;
  std::function<void(const ClusterMap&)> command_observer_;
  std::list<Partition> partitions_;
  std::uint64_t reconnection_count_ = 0;
  std::deque<Machine> machines_;
  MachineList monitors_;
  MachineList nodes_;
  MachineList gateways_;
  std::map<std::string, Machine*> nodes_by_name_;
  std::shared_ptr<ObjectCache> shared_cache_;
  Machine* operator_ = nullptr;
  Machine* leader_ = nullptr;
};

template <class T>
T draw_choice(Random& random, std::initializer_list<T> choices) {
  return random.draw_element(choices);
}

struct NodeDirectories {
  Directory* data = nullptr;
  Directory* fast = nullptr;
};

NodeDirectories open_node_directories(SimulatedProcess& process, SimulatedDisk& disk);
ClusterCredentials make_credentials();
// Returns "r01" for index 0.
std::string format_rack_name(int rack_index);
// Returns every slot of every group.
std::vector<ShardId> list_map_shards(const ClusterMap& map);

}  // namespace dodeca
