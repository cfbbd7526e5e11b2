#pragma once

// Operations on the versions of a second bucket, whose versioning is enabled, suspended and locked
// meanwhile. Each name gets a short history, so that the check can try all of its orders.

#include "object/versioning/version_listing.h"
#include "simulation/cluster/checkers/version_history_checker.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

class VersionWorkload {
 public:
  explicit VersionWorkload(SimulatedCluster& cluster);
  // Ends the processes whose tasks refer to the workload.
  ~VersionWorkload();

  void start_operations();
  // Also waits for the running ones.
  void stop_operations();
  // Reads every version, and reports the first history that is not linearizable. Requires: the
  // cluster is healthy.
  void check_histories();
  // Until it has removed the last one, the bucket must refuse its deletion. Requires the same.
  void remove_all_versions();

 private:
  using Mode = VersionAccess::Mode;

  struct NameState {
    std::deque<VersionAccess> history;
    std::vector<VersionListing> listings;
    std::map<std::uint64_t, VersionId> version_ids;  // By value, as responses have shown them.
    std::uint64_t last_read_value = kAbsentValue;
    int operation_count = 0;
  };

  void schedule_burst();
  void start_operation(int name_index);
  Task<> run_operation(Machine& gateway, int name_index);
  Task<Status> run_write(Machine& gateway, int name_index, VersionAccess::Kind kind);
  Task<Status> read_head(Machine& gateway, int name_index);
  Task<Status> run_version_operation(Machine& gateway, int name_index, VersionAccess::Kind kind,
                                     std::uint64_t value, bool has_hold = false);
  Task<Result<std::vector<VersionEntry>>> run_listing(Machine& gateway,
                                                      std::optional<int> name_index);
  Task<Status> verify_content(ObjectReader& reader);
  Task<> change_versioning();
  // Returns the value of a version that a response has shown.
  std::uint64_t record_version(int name_index, const std::string& etag,
                               const VersionExtension& extension);
  ObjectKey make_key(int name_index) const;
  Task<Status> read_all_versions(Machine& machine);
  Task<Status> run_removals(Machine& machine);
  // Runs `task` in the operator's process, and reports its failure as a violation.
  void require_success(const char* goal, Task<Status> task);

  SimulatedCluster& cluster_;
  Random& random_;
  bool is_enabled_ = false;
  std::shared_ptr<int> pending_token_ =
      std::make_shared<int>();  // Each running operation has a copy.
  std::deque<NameState> names_{1};
  std::uint64_t value_count_ = 0;
  std::uint64_t sequence_number_ = 0;
  Mode mode_ = Mode::kUnversioned;  // kUnknown from the start of a change until one succeeds.
  std::uint64_t mode_change_count_ = 0;
  bool has_had_versioning_ = false;
  bool has_object_lock_ = false;
  bool is_lock_requested_ = false;
};

}  // namespace dodeca
