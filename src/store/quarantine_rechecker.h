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

 private:
  Task<> recheck_blob(ShardId shard, BlobId blob, int attempt_count);

  StoreContext& context_;
  std::set<std::pair<GroupId, BlobId>> scheduled_blobs_;
  bool is_stopped_ = false;
  Semaphore read_mutex_{1};
  TaskScope tasks_;
};

// An index of format 2 can list damaged blocks in its header while their rows count as present.
// Quarantines those blocks. Call it at the start, after the replay.
Task<> resume_suspended_quarantines(StoreContext& context);

}  // namespace dodeca::store
