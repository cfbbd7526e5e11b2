#pragma once

#include "object/versioning/version_listing.h"

namespace dodeca {

struct RestoreOptions {
  BucketId bucket{};
  std::string prefix;
  std::chrono::sys_seconds time;  // The versions that are dated up to this second count.
  bool is_dry_run = false;
  WallTime start_time;  // By the clock of the connection. Keys that change later are skipped.
};

enum class RestoreOutcome : std::uint8_t {
  kUnchanged,
  kRestored,  // Its version of that time is repeated as a new version.
  kDeleted,   // It did not exist at that time, and gets a delete marker.
  kSkipped,   // A client has written it meanwhile.
};

struct RestoredKey {
  std::string name;
  Result<RestoreOutcome> outcome;
  std::optional<VersionId> source_id;
};

// Makes each object under a prefix what it was at an earlier time. It only adds versions, and a
// repetition adds none for the keys that are restored already.
class BucketRestore {
 public:
  BucketRestore(ClusterConnection& connection, RestoreOptions options);

  bool is_finished() const { return is_finished_; }
  // Restores the keys of the next page of versions. After an error, a further call repeats it.
  Task<Result<std::vector<RestoredKey>>> restore_next_keys();

 private:
  struct KeyPlan {
    ListEntry latest;
    std::optional<ListEntry> source;  // The latest version up to the time.
  };

  // Restores the plans from `next_index` on, which all workers share, and fills `keys`.
  Task<> run_worker(std::vector<RestoredKey>& keys, std::size_t& next_index);
  Task<Result<RestoreOutcome>> restore_key(const KeyPlan& plan);
  // Returns whether `head` differs from the listed version, or was written since the start.
  bool is_changed(const Version& head, const KeyPlan& plan) const;
  ObjectKey make_key(const ListEntry& entry) const;

  ClusterConnection& connection_;
  RestoreOptions options_;
  std::unique_ptr<ObjectClient> objects_ = ObjectClient::create(connection_);
  VersionClient versions_{connection_, *objects_};
  VersionQuery query_{.bucket = options_.bucket, .prefix = options_.prefix};
  std::vector<KeyPlan> plans_;  // Between calls, that of a key whose versions continue.
  bool is_finished_ = false;
};

}  // namespace dodeca
