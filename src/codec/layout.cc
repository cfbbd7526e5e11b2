#include "codec/layout.h"

namespace dodeca {
namespace {

// Each row holds kRowSize consecutive bytes of the blob.
class ReedSolomonLayout final : public Layout {
 public:
  std::size_t get_stripe_size() const override { return kRowSize; }
  int get_min_piece_count() const override {
    static_assert(kDataSlotCount <= kReadQuorum);
    return kDataSlotCount;
  }

  void encode_stripe(const BlobId& blob, std::uint64_t offset, const Buffer& data,
                     BlocksBySlot& blocks) const override {
    auto row = encode_row(blob, offset / kRowSize, data);
    for (int slot = 0; slot < kSlotCount; ++slot) blocks[slot].push_back(std::move(row[slot]));
  }

  ReadPlan plan_read(std::uint64_t blob_size, ByteInterval interval,
                     RowIndex max_row_count) const override {
    const RowIndex first_row = interval.begin / kRowSize;
    const std::uint64_t rows_end = (std::uint64_t{first_row} + max_row_count) * kRowSize;
    const std::uint64_t end = std::min({interval.end, blob_size, rows_end});
    return {{interval.begin, end}, first_row, get_row_count(end) - first_row};
  }

  RowReadPlan plan_row_read(std::uint64_t blob_size, const ReadPlan& plan,
                            RowIndex row) const override {
    const std::uint64_t offset = row * kRowSize;
    RowReadPlan result{get_block_size(get_row_size(blob_size, row)),
                       {std::max(plan.interval.begin, offset) - offset,
                        std::min(plan.interval.end - offset, kRowSize)}};
    for (auto slot = result.interval.begin / result.block_size;
         slot * result.block_size < result.interval.end; ++slot) {
      result.direct_slots.insert(static_cast<int>(slot));
    }
    return result;
  }

  RepairPlan plan_repair(SlotIndex slot) const override {
    return {SlotSet::make_all_except(slot), kDataSlotCount};
  }

  Status reconstruct_row(const BlobId& blob, RowBlocks& blocks,
                         SlotSet required_slots) const override {
    return reconstruct_blocks(blob, blocks, required_slots);
  }
};

const ReedSolomonLayout kReedSolomonLayout;

}  // namespace

bool is_known_layout(BlobLayout layout) { return layout == BlobLayout::kReedSolomon8Plus4; }

const Layout& get_layout(BlobLayout layout) {
  DODECA_CHECK(is_known_layout(layout));
  return kReedSolomonLayout;
}

}  // namespace dodeca
