#pragma once

// Client operations through the gateways. Verifies the returned bytes and records the history.

#include <set>

#include "object/list/listing.h"
#include "simulation/cluster/checkers/date_checker.h"
#include "simulation/cluster/checkers/linearizability_checker.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

struct WorkloadOptions {
  int key_count = 24;
  int hot_key_count = 3;
  double hot_key_probability = 0.6;
  double write_probability = 0.35;
  double large_object_probability = 0.005;  // Of a PUT: up to kMaxSimulatedObjectSize.
  Duration mean_burst_interval = 100ms;
  double revision_probability = 0;   // Of a HEAD that finds the object.
  double condition_probability = 0;  // Of a write: it expects the value that was last read.
};

inline constexpr std::size_t kMaxSimulatedObjectSize = 4 * kRowSize;

enum class OperationKind { kPut, kDelete, kGet, kRangeGet, kHead, kList };

struct Operation {
  bool is_write() const { return kind == OperationKind::kPut || kind == OperationKind::kDelete; }
  CachePolicy get_cache_policy() const {
    return has_date_condition ? CachePolicy::kBypass : CachePolicy::kValidate;
  }

  OperationKind kind = OperationKind::kGet;
  Machine* gateway = nullptr;
  int key_index = 0;     // Where a LIST starts.
  std::size_t size = 0;  // Of a PUT.
  bool is_conditional = false;
  bool has_date_condition = false;  // Of a HEAD or GET.
  // Set when the operation starts.
  ObjectKey key;
  TimePoint start_time;
  WallTime start_wall_time;  // On the gateway, so it is the timestamp of the write id.
  // Set when a write ends: another write of its key was concurrent.
  bool may_be_superseded = false;
};

class Workload {
 public:
  // Runs in the task of an operation that has completed.
  using Observer = std::function<void(const Operation&, const Status&)>;

  Workload(SimulatedCluster& cluster, WorkloadOptions options, Observer observer);

  // Does nothing if the gateway is down or paused, or if too many operations are pending.
  void start_operation(Operation operation);
  // Returns an operation with a random kind, gateway and size.
  Operation draw_operation(int key_index);
  int draw_key_index();
  // Starts a few operations, mostly on one key, within a few round trips.
  void start_burst(int key_index);
  // While enabled, starts bursts at random times.
  void set_enabled(bool is_enabled);
  void suspend_bursts(Duration duration) {
    resume_time_ = cluster_.simulator.get_time() + duration;
  }

  // Reports a violation for the first key whose history is not linearizable.
  void check_history();

  ObjectKey get_key(int index) const { return {cluster_.get_bucket(), key_names_.at(index)}; }
  int get_key_count() const { return options_.key_count; }
  int get_pending_count() const { return pending_count_; }
  std::uint64_t get_completed_count() const { return completed_count_; }
  std::uint64_t get_failure_count() const { return failure_count_; }
  const std::string& get_last_error() const { return last_error_; }

 private:
  // What a read returned for one key.
  struct ObservedVersion {
    std::string_view etag;
    std::uint64_t size = 0;
  };

  // The writes and revisions of one key.
  struct WriteActivity {
    int running_count = 0;
    TimePoint end_time;  // The latest one, also by a crash.
  };
  class ActivityGuard;

  void schedule_operation(Duration delay, const Operation& operation);
  void schedule_next_burst();
  std::size_t draw_object_size();
  Task<> run_operation(Operation operation);
  // Sets operation.may_be_superseded.
  Task<Status> run_tracked_write(Operation& operation);
  Task<Status> run_write(const Operation& operation);
  Task<Status> upload_object(const Operation& operation, std::uint64_t value,
                             WriteCondition condition, Requester& requester);
  Task<Status> run_head(const Operation& operation);
  Task<> run_revision(Machine& gateway, int key_index, WriteRecord base);
  Task<Status> run_get(const Operation& operation);
  Task<Status> run_list(const Operation& operation);
  void record_page(const ListQuery& query, const ListPage& page, std::uint64_t start_time);
  // Returns the value that `version` identifies.
  std::uint64_t record_read(int key_index, std::optional<ObservedVersion> version,
                            std::uint64_t start_time);
  // Sets the policy and the horizon of `read`.
  void record_date(const Operation& operation, DatedRead read);

  SimulatedCluster& cluster_;
  Random& random_;
  WorkloadOptions options_;
  Observer observer_;
  bool is_enabled_ = false;
  TimePoint resume_time_;
  std::vector<std::string> key_names_;             // Ascending.
  std::vector<std::vector<KeyAccess>> histories_;  // By key index.
  std::vector<std::size_t> object_sizes_ = {0};    // By value.
  std::vector<DateChecker> date_checkers_;         // By key index.
  std::map<int, WriteActivity> write_activities_;  // By key index.
  std::map<int, std::uint64_t> last_read_values_;  // By key index.
  std::set<std::int64_t> write_timestamps_;  // Unique, so that each identifies its write on disk.
  std::uint64_t sequence_number_ = 0;
  int pending_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::string last_error_;
};

}  // namespace dodeca
