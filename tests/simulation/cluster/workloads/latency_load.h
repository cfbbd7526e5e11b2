#pragma once

#include "cluster/client_traffic.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

struct LatencyLoadOptions {
  std::size_t object_size = 16 << 10;
  std::uint64_t key_count = 512;
  int reads_per_second = 300;
  int writes_per_second = 100;
};

// Reads and overwrites objects at fixed mean rates through all gateways, and records each latency.
class LatencyLoad {
 public:
  struct Latencies {
    Duration get_percentile(int percent) const;

    std::vector<Duration> samples;
  };
  struct Interval {
    Latencies reads;
    Latencies writes;
  };

  // Stores every key, and starts the load. Requires: the cluster is bootstrapped.
  LatencyLoad(SimulatedCluster& cluster, LatencyLoadOptions options);
  // Waits for the running requests, and expects that no request has failed.
  ~LatencyLoad();

  // Returns the latencies of the requests that have ended since the last call.
  Interval take_interval() { return std::exchange(interval_, {}); }

 private:
  Task<> run_arrivals(Machine& gateway, bool is_write, int requests_per_second);
  Task<> run_request(Machine& gateway, bool is_write, std::uint64_t key_index);
  Task<Status> write_object(Machine& gateway, ObjectKey key);

  SimulatedCluster& cluster_;
  const LatencyLoadOptions options_;
  const Buffer content_;
  std::map<Address, TrafficMeter*> meters_;  // Owned by the gateways' processes.
  bool is_stopped_ = false;
  int running_task_count_ = 0;
  Interval interval_;
};

}  // namespace dodeca
