#pragma once

#include "store/space/cold_writer.h"

namespace dodeca::store {

// Chooses the blocks that leave the fast directory. Large blobs leave as soon as they fill half of
// a cold segment. When the live bytes exceed 3/4 of the directory, so do those small blobs of its
// oldest segments that save the fewest seeks per byte. Compaction then frees the segments.
class Demotion {
 public:
  // Requires: context.slow_tier.
  Demotion(StoreContext& context, LogWriter& log)
      : context_(context), tier_(*context.slow_tier), log_(log) {}

  // Returns the segments for the next run_demotion, if one is due. `live_bytes` is of the fast
  // directory's segments.
  std::vector<SegmentId> select_segments(std::uint64_t live_bytes);
  // Writes about one cold segment.
  Task<Status> run_demotion(std::vector<SegmentId> segments);
  void forget_segment(SegmentId segment);

 private:
  std::vector<SegmentId> select_segments_with_large_blobs();
  std::vector<SegmentId> select_oldest_segments() const;
  Task<Status> demote_segment(SegmentId segment, ColdWriter& writer);

  StoreContext& context_;
  SlowTier& tier_;
  LogWriter& log_;
  bool demotes_small_blobs_ = false;  // In the selected segments.
  // How often small blobs have left a segment. kExhausted if it has no blocks left.
  std::map<SegmentId, int> visit_counts_;
  TimePoint retry_time_;  // After the data directory was full.
};

}  // namespace dodeca::store
