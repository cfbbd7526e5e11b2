#pragma once

#include "bucket/lifecycle.h"
#include "object/expiry/expiry_check.h"
#include "object/list/listing.h"
#include "object/versioning/version_client.h"
#include "store/store.h"

namespace dodeca {

// The times of the next page and the next deletion, which the passes of a node take in turn.
struct ExpiryThrottle {
  TimePoint page_time;
  TimePoint deletion_time;
};

// One application of a bucket's lifecycle rules to some groups. It scans the local index, and sends
// requests only for what seems to have expired. Each deletion checks the rules again, against a
// quorum's records and clocks.
class ExpiryPass {
 public:
  struct Scope {
    BucketId bucket{};
    Lifecycle lifecycle;
    Duration day_length{};
    std::map<GroupId, ShardId> shards;
    std::function<bool()> is_current;  // The pass deletes nothing once its rules have changed.
  };

  ExpiryPass(ClusterConnection& connection, Store& store, ExpiryThrottle& throttle, Scope scope);

  // It continues after a failure, and returns the last one.
  Task<Status> run_scans();
  std::uint64_t get_deletion_count() const { return deletion_count_; }

 private:
  // When something with these tags, which may be null, expires.
  using ExpirationFinder = std::function<std::optional<Expiration>(const TagMap* tags)>;
  using EntryHandler = std::function<Task<>(ListEntry)>;

  Task<> scan_index(KeyKind kind, bool (*is_selected)(const LifecycleRule&),
                    EntryHandler handle_entry);
  Task<> expire_object(ListEntry entry);
  Task<> expire_upload(ListEntry entry);
  // Expires and clears `history` first if `entry` has another name.
  Task<> append_version(std::vector<ListEntry>& history, ListEntry entry);
  // `versions` are the local ones of one name.
  Task<> expire_versions(std::vector<ListEntry> versions);
  // `history` begins with the latest version.
  Task<Status> expire_version(ObjectKey key, const std::vector<ListEntry>& history,
                              std::size_t index);
  // Returns kAlreadyExists unless enough of the versions before `index` remain for the expiry of
  // that one, and no earlier ballot can remove them.
  Task<Status> check_successors(ObjectKey key, const std::vector<ListEntry>& history,
                                std::size_t index);
  // Changes `status` only after a failure.
  Task<> check_successor(ObjectKey key, VersionId history_id, Status& status);
  Task<Result<std::vector<ListEntry>>> list_history(ObjectKey key);
  // `versions` begin with the latest, and must outlive the result.
  ExpirationFinder make_version_finder(std::string_view name,
                                       const std::vector<ListEntry>& versions,
                                       std::size_t index) const;

  // Returns whether the local record of `key` has expired by the node's clock, and has no lock that
  // matters.
  Task<bool> is_candidate(ObjectKey key, const ExpirationFinder& find_expiration);
  // Waits for the throttle. The condition holds for `entry` if it has expired and is unchanged.
  Task<Result<WriteCondition>> prepare_deletion(ObjectKey key, const ListEntry& entry,
                                                ExpirationFinder find_expiration);
  // The ExpiryCheck of every deletion.
  Task<Status> confirm_rules();
  Task<> wait_for_throttle(TimePoint& next_time, Duration interval);
  void record_outcome(const Status& status);

  ClusterConnection& connection_;
  Runtime& runtime_ = connection_.get_runtime();
  Store& store_;
  ExpiryThrottle& throttle_;
  Scope scope_;
  LifecycleEvaluator evaluator_{scope_.lifecycle.rules, scope_.day_length};
  std::unique_ptr<ObjectClient> objects_ = ObjectClient::create(connection_);
  VersionClient versions_{connection_, *objects_};
  ReadContext context_{connection_};
  PendingWriteFinisher finisher_{context_};
  std::uint64_t deletion_count_ = 0;
  Status last_failure_;
};

}  // namespace dodeca
