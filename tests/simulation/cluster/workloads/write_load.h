#pragma once

#include "cluster/client_traffic.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Writes new objects of one size through all gateways of a cluster. Stop it before its end.
class WriteLoad {
 public:
  struct Statistics {
    std::uint64_t success_count = 0;
    std::uint64_t failure_count = 0;
    Duration max_latency{};
    std::string last_error;
  };

  // Requires: the cluster is bootstrapped.
  WriteLoad(SimulatedCluster& cluster, std::size_t object_size);

  // Later writes overwrite this many keys.
  void limit_key_count(std::uint64_t count) { key_count_ = count; }
  // Each writer starts its next write when its last one has ended.
  void start_closed_loop(int writer_count);
  void start_open_loop(Duration interval);
  // Waits for the running writes. Returns false if they do not end.
  bool stop_load();
  // Runs the simulator, and returns the statistics of the writes that end meanwhile.
  Statistics measure_interval(Duration duration);
  const Statistics& get_total() const { return total_; }
  // Counts the pieces of the acknowledged writes that their owners lack.
  std::uint64_t count_missing_pieces();
  // Counts those of the first `write_count` acknowledged writes that have fewer than kWriteQuorum
  // pieces outside of `rack`.
  std::uint64_t count_writes_below_quorum(std::uint64_t write_count, std::string_view rack);

 private:
  MachineList list_piece_holders(const ObjectKey& key);
  Task<> run_writer(Machine& gateway);
  Task<> run_arrivals(Machine& gateway, Duration interval);
  Task<> write_object(Machine& gateway);

  SimulatedCluster& cluster_;
  Buffer content_;
  std::map<Address, TrafficMeter*> meters_;  // Owned by the gateways' processes.
  bool is_stopped_ = false;
  std::uint64_t key_count_ = UINT64_MAX;
  std::uint64_t started_count_ = 0;
  std::vector<ObjectKey> written_keys_;
  Statistics total_;
  Statistics interval_;
};

}  // namespace dodeca
