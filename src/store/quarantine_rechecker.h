#pragma once

#include "store/store_context.h"

namespace dodeca::store {

// Reads quarantined blocks again in the background, which restores them after a transient error.
class QuarantineRechecker {
 public:
  // The delays double from 2 s, so these attempts span about 8 minutes.
  static constexpr int kMaxAttemptCount = 8;

  explicit QuarantineRechecker(StoreContext& context) : context_(context) {}

  // Does nothing if the blob is scheduled already, or if too many others are.
  void schedule_blob(ShardId shard, const BlobId& blob, int attempt_count);
  void stop_rechecks();
  // Release 0.2.0 never reads a quarantined block, and its compaction deletes it. While that
  // release can open the store, a clean stop therefore ends the quarantine of each blob that was
  // passed to schedule_blob, and a start of this release resumes it.
  Task<> suspend_quarantines();
  Task<> resume_quarantines();

 private:
  Task<> recheck_blob(ShardId shard, BlobId blob, int attempt_count);
  Task<bool> toggle_quarantine(GroupId group, BlobId blob, Extent extent);

  StoreContext& context_;
  std::set<std::pair<GroupId, BlobId>> quarantined_blobs_;
  std::set<std::pair<GroupId, BlobId>> scheduled_blobs_;
  bool is_stopped_ = false;
  Semaphore read_mutex_{1};
  TaskScope tasks_;
};

}  // namespace dodeca::store
