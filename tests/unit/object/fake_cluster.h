#pragma once

#include <gmock/gmock.h>

#include "fake_monitor.h"
#include "fake_node.h"
#include "object/object_client.h"

namespace dodeca {

MATCHER(Succeeds, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P(HasErrorCode, code, "") {
  if (!arg) *result_listener << "code=" << int{to_integer(arg.error().code)} << arg.error().message;
  return has_error_code(arg, code);
}

inline constexpr BucketId kBucket{1};
inline const ObjectKey kKey{kBucket, "key"};

struct FakeClusterOptions {
  std::uint64_t seed = 1;
  int node_count = kSlotCount + 1;
  int group_count = 1;  // In group 0, node i owns slot i.
};

// A gateway, 5 fake monitors of which the first leads, and fake nodes. Times are virtual.
struct FakeCluster {
  explicit FakeCluster(FakeClusterOptions options = {});

  // Commits `map` under the next epoch. The nodes see it at once.
  void commit_map();
  // The same, but only the nodes learn of it.
  void fence_groups();
  void set_leader(int monitor_index);
  ConnectionOptions make_connection_options() const;

  template <class T>
  T run_task(Task<T> task) {
    const TimePoint start_time = simulator.get_time();
    T result = simulator.run_task(gateway, std::move(task));
    elapsed_time = simulator.get_time() - start_time;
    return result;
  }
  TimePoint get_deadline(Duration timeout) const { return gateway.get_time() + timeout; }

  Task<Status> write_object(ObjectKey key, std::string content, std::size_t chunk_size = 100'000);
  Task<Result<std::string>> read_object(ObjectKey key, ByteRange range = {});
  static Task<Result<std::string>> read_to_end(ObjectReader& reader);
  Status run_write(std::string content) { return run_task(write_object(kKey, std::move(content))); }
  Result<std::string> run_read(ByteRange range = {}) { return run_task(read_object(kKey, range)); }
  std::string draw_content(std::size_t size) { return simulator.get_random().draw_bytes(size); }

  // Stores, without any request, a version whose tag is higher than the earlier ones of this kind.
  // Without `parts` it is a tombstone. All owners get the pieces, and `slots` the record.
  WriteRecord insert_version(const ObjectKey& key, const std::vector<std::string>& parts,
                             SlotSet slots = SlotSet::make_full(), bool is_saved = false);
  FakeNode& get_owner(const ObjectKey& key, int slot);
  template <class Function>
  std::uint64_t sum_over_nodes(Function function) {
    std::uint64_t sum = 0;
    for (FakeNode& node : nodes) sum += std::invoke(function, node);
    return sum;
  }
  template <class Request>
  std::uint64_t count_requests() {
    return sum_over_nodes(&FakeNode::count_requests<Request>);
  }
  // Returns the number of nodes whose highest version of kKey is the write `id`.
  std::uint64_t count_holders(const WriteId& id);

  Simulator simulator;
  ClusterMap map;
  std::deque<FakeMonitor> monitors;
  std::deque<FakeNode> nodes;
  SimulatedProcess gateway{simulator, "gateway", make_host(999)};
  ClusterConnection* connection = nullptr;
  ObjectClient* client = nullptr;
  Duration elapsed_time{};  // Of the last run_task.
  std::uint64_t inserted_count = 0;
};

// Returns the slots in [begin, end).
constexpr SlotSet make_slots(int begin, int end) {
  return {static_cast<std::uint16_t>((1 << end) - (1 << begin))};
}

}  // namespace dodeca
