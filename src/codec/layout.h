#pragma once

// A layout decides which blocks hold which bytes of a blob, and how an absent block is computed.
// The sizes of rows and blocks (erasure_code.h) are the same in all layouts, so the store and the
// copying of pieces depend on none.

#include <vector>

#include "codec/erasure_code.h"
#include "common/byte_interval.h"

namespace dodeca {

using BlocksBySlot = std::array<std::vector<Block>, kSlotCount>;

// The consecutive rows that hold `interval` of a blob, in its order.
struct ReadPlan {
  ByteInterval interval;
  RowIndex first_row = 0;
  RowIndex row_count = 0;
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
  virtual ~Layout() = default;

  // The bytes that are encoded together: a multiple of kRowSize.
  virtual std::size_t get_stripe_size() const = 0;
  // The pieces that decode a blob, whichever they are. At most kReadQuorum.
  virtual int get_min_piece_count() const = 0;

  // Appends the blocks of `data`, which is the whole stripe of `blob` that starts at `offset`.
  virtual void encode_stripe(const BlobId& blob, std::uint64_t offset, const Buffer& data,
                             BlocksBySlot& blocks) const = 0;
  // Plans the longest prefix of `interval` that lies in `max_row_count` rows of the blob. Requires:
  // `interval` starts within the blob and is not empty.
  virtual ReadPlan plan_read(std::uint64_t blob_size, ByteInterval interval,
                             RowIndex max_row_count) const = 0;
  // Requires: `row` belongs to `plan`.
  virtual RowReadPlan plan_row_read(std::uint64_t blob_size, const ReadPlan& plan,
                                    RowIndex row) const = 0;
  virtual RepairPlan plan_repair(SlotIndex slot) const = 0;
  // See reconstruct_blocks.
  virtual Status reconstruct_row(const BlobId& blob, RowBlocks& blocks,
                                 SlotSet required_slots) const = 0;
};

bool is_known_layout(BlobLayout layout);
// Requires: is_known_layout(layout).
const Layout& get_layout(BlobLayout layout);

}  // namespace dodeca
