#pragma once

// Overlapping operations on the versions and locks of a few objects, in a bucket of their own.

#include "object/versions/version_listing.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/version_stack_checker.h"

namespace dodeca {

// Checks that each object is a linearizable stack of versions, that the presence and the lock of
// each version are linearizable, and that no locked version is removed.
class VersionWorkload {
 public:
  // Gives each object a null version, enables object lock, and starts the operations.
  explicit VersionWorkload(SimulatedCluster& cluster);
  // Crashes the gateways, whose tasks refer to the workload.
  ~VersionWorkload();

  void stop_operations() { is_enabled_ = false; }
  void wait_for_operations();
  // Requires: the cluster has converged. Reads every version, and checks the histories.
  void check_versions();

 private:
  static constexpr int kObjectCount = 2;

  // A version that a write or a read has returned.
  struct KnownVersion {
    StackAccess addition;
    // The value is that of the last change of its lock, or kUnchangedValue.
    std::vector<KeyAccess> lock_history;
    std::vector<KeyAccess> listings;  // Reads with kUnchangedValue or kAbsentValue.
    bool is_removed = false;
  };
  struct Object {
    ObjectKey key;
    std::map<VersionId, KnownVersion> versions;
    std::list<StackAccess> unacknowledged_additions;
    std::vector<StackAccess> reads;
    std::uint64_t last_read_value = kAbsentValue;
  };

  Task<Status> prepare_bucket(Machine& gateway);
  void schedule_next_burst();
  Task<> run_random_operation(Machine& gateway, Object& object);
  Task<Status> add_version(ObjectClient& client, Object& object, bool is_marker,
                           bool is_conditional, ObjectLock lock);
  Task<Status> change_version(ObjectClient& client, Object& object, VersionId id, bool is_removal);
  Task<Status> read_version(ObjectClient& client, Object& object, std::optional<VersionId> id);
  Task<Status> list_latest_versions(Machine& gateway);
  Task<Status> list_all_versions(Machine& gateway);
  Task<Status> read_all_versions(Machine& gateway);

  VersionId draw_version(const Object& object);
  KnownVersion& observe_version(Object& object, const VersionId& id, std::string_view etag);
  void record_latest_value(Object& object, std::uint64_t value, std::uint64_t start_time);
  void check_object(const Object& object);

  SimulatedCluster& cluster_;
  Random& random_;
  std::array<Object, kObjectCount> objects_;
  bool is_enabled_ = true;
  std::uint64_t sequence_number_ = 1;  // Also provides the values.
  // Each pending operation holds a copy, which a crash destroys.
  std::shared_ptr<int> pending_token_ = std::make_shared<int>();
};

}  // namespace dodeca
