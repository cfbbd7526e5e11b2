#pragma once

#include <map>

#include "store/log/cold_segment.h"
#include "store/space/recent_reads.h"
#include "store/space/space_budget.h"

namespace dodeca::store {

// What a store with a fast directory knows of its data directory, and of the blocks that move
// there.
struct SlowTier {
  explicit SlowTier(const StoreOptions& options)
      : budget(options.capacity_bytes, 0),
        cold_segment_size(std::min(budget.get_segment_size(), options.fast_capacity_bytes / 16)),
        reserved_fast_bytes(options.reserved_fast_bytes),
        // About as many as the small pieces that half of the fast directory holds.
        recent_reads(
            std::clamp<std::size_t>(options.fast_capacity_bytes / (16 << 10), 64, 8 << 20)) {}

  // A piece of over 192 KiB, whose reads are worth a seek.
  static bool is_large_blob(const ExtentList& extents) {
    return std::ranges::any_of(extents,
                               [](const Extent& extent) { return extent.rows.get_end_row() >= 4; });
  }

  // Limits the bytes of both directories together to what the data directory can hold, so that
  // every block has room to move there.
  SpaceBudget budget;
  const std::uint64_t cold_segment_size;
  const std::shared_ptr<const std::uint64_t> reserved_fast_bytes;  // See StoreOptions.
  std::uint64_t segment_bytes = 0;
  RecentReads recent_reads;
  // The bytes of full blocks that this process has appended, by segment, until their demotion.
  std::map<SegmentId, std::uint64_t> full_block_bytes;
  std::vector<ColdEntry> scrubbed_entries;  // The manifest that the scrub has read last.
  // Counts the changes of the index that a replay would not repeat.
  std::uint64_t move_count = 0;
};

}  // namespace dodeca::store
