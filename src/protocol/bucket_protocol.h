#pragma once

// The leader's requests about buckets, from kFeatureVersion4.

#include "protocol/monitor_protocol.h"

namespace dodeca {

// A reading of one leader's monotonic clock.
struct LeaderTime {
  std::uint64_t leadership_id = 0;
  Duration since_election{};
};

struct GetLeaderTimeRequest {
  static constexpr MethodId kMethod = MethodId::kGetLeaderTime;
  using Response = LeaderTime;
};

// When a client's request arrived at its gateway, as durations since the election of one leader. A
// request counts as later than another if its min_time exceeds the other's max_time, which includes
// the time within which requests count as concurrent.
struct LeaderArrival {
  std::uint64_t leadership_id = 0;
  Duration min_time{};
  Duration max_time{};
};

// How long the leader waits for the nodes to store a change, before it responds.
inline constexpr Duration kMaxPersistenceTime = 5s;

struct SetBucketConfiguration {
  SectionChange change;
  ChangeOrigin origin;
  // The change can take access away, so it must be as durable as the revocation of a key.
  bool is_revocation = false;
  // From kFeatureVersion5, the change returns kAlreadyExists unless the bucket has this
  // configuration_revision.
  std::optional<Epoch> base_revision;
};

// Returns kNotFound if the bucket is deleted, and kConditionFailed if object lock would be combined
// with any other state than enabled versioning.
struct SetBucketVersioning {
  BucketId bucket{};
  std::optional<bool> is_enabled;
  std::optional<DefaultRetention> object_lock;  // Enables it, with this default.
  ChangeOrigin origin;
};

// Returns kStaleEpoch if `arrival` is by the clock of another leader, kSuperseded if the change
// could undo a later one of its bucket, and otherwise the errors of the change. Those of
// SetBucketConfiguration are the errors of apply_section_change.
struct ChangeBucketRequest {
  static constexpr MethodId kMethod = MethodId::kChangeBucket;
  using Response = EpochResponse;
  using Change = std::variant<CreateBucketRequest, DeleteBucketRequest, SetBucketConfiguration,
                              SetBucketVersioning>;

  Change change;
  std::optional<LeaderArrival> arrival;  // Without it, the change follows all others.
};

// From kFeatureVersion5. Adds the event BUCKET_RESTORE_STARTED.
struct RecordRestoreRequest {
  static constexpr MethodId kMethod = MethodId::kRecordRestore;
  using Response = EpochResponse;

  std::string bucket_name;
  std::string detail;
  ChangeOrigin origin;
};

// Returns the name of the bucket that `change` is for, or an empty one if `map` lacks its id.
std::string find_changed_name(const ChangeBucketRequest::Change& change, const ClusterMap& map);

}  // namespace dodeca
