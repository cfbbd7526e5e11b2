#pragma once

// A layout decides which blocks hold which bytes of a blob, and how an absent block is computed.
// The sizes of rows and blocks (erasure_code.h) are the same in all layouts, so the store and the
// copying of pieces depend on none.
//
// Layout n cuts the whole rows of a blob into stripes of 2^n rows, of which the last may be
// shorter. Each data slot holds one run of a stripe: an eighth of its bytes, which are consecutive.
// A partial last row is a stripe of its own.

#include <vector>

#include "codec/erasure_code.h"
#include "common/byte_interval.h"

namespace dodeca {

using BlocksBySlot = std::array<std::vector<Block>, kSlotCount>;

// Has runs of 8 MiB, which a hard disk transfers in five times the time of its seek.
inline constexpr BlobLayout kLongestLayout{7};
inline constexpr RowIndex kMaxStripeRowCount = 1 << to_integer(kLongestLayout);

// The consecutive rows that hold `interval` of a blob, in its order.
struct ReadPlan {
  ByteInterval interval;
  RowIndex first_row = 0;
  RowIndex row_count = 0;
  // Set if `interval` lies in one run. A read of layout 0 or of a partial row spans the slots.
  std::optional<SlotIndex> slot;
};

// The part of a ReadPlan in one row.
struct RowReadPlan {
  std::size_t block_size = 0;
  ByteInterval interval;  // In the concatenation of the row's blocks.
  SlotSet direct_slots;   // Hold the bytes of `interval`.
};

// The blocks of any `source_count` of `source_slots` yield the absent block of their row.
struct RepairPlan {
  SlotSet source_slots;
  int source_count = 0;
};

class Layout {
 public:
  explicit constexpr Layout(RowIndex stripe_row_count) : stripe_row_count_(stripe_row_count) {}

  RowIndex get_stripe_row_count() const { return stripe_row_count_; }
  std::size_t get_stripe_size() const { return stripe_row_count_ * kRowSize; }
  // The pieces that decode a blob, whichever they are.
  int get_min_piece_count() const {
    static_assert(kDataSlotCount <= kReadQuorum);
    return kDataSlotCount;
  }

  // Plans the longest prefix of `interval` that lies in `max_row_count` rows of the blob. Requires:
  // `interval` starts within the blob and is not empty.
  ReadPlan plan_read(std::uint64_t blob_size, ByteInterval interval, RowIndex max_row_count) const;
  // Requires: `row` belongs to `plan`.
  RowReadPlan plan_row_read(std::uint64_t blob_size, const ReadPlan& plan, RowIndex row) const;
  RepairPlan plan_repair(SlotIndex slot) const {
    return {SlotSet::make_all_except(slot), kDataSlotCount};
  }
  // See reconstruct_blocks.
  Status reconstruct_row(const BlobId& blob, RowBlocks& blocks, SlotSet required_slots) const {
    return reconstruct_blocks(blob, blocks, required_slots);
  }

 private:
  RowIndex stripe_row_count_;
};

bool is_known_layout(BlobLayout layout);
// Requires: is_known_layout(layout).
const Layout& get_layout(BlobLayout layout);

}  // namespace dodeca
