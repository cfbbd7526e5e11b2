#include "codec/layout.h"

namespace dodeca {
namespace {

constexpr std::array kLayouts = {Layout(1),  Layout(2),  Layout(4),  Layout(8),
                                 Layout(16), Layout(32), Layout(64), Layout(kMaxStripeRowCount)};
static_assert(kLayouts.size() == to_integer(kLongestLayout) + 1);

}  // namespace

ReadPlan Layout::plan_read(std::uint64_t blob_size, ByteInterval interval,
                           RowIndex max_row_count) const {
  const RowIndex whole_row_count = blob_size / kRowSize;
  const RowIndex position = interval.begin / kRowSize;
  if (stripe_row_count_ == 1 || position == whole_row_count) {
    const std::uint64_t rows_end = (std::uint64_t{position} + max_row_count) * kRowSize;
    const std::uint64_t end = std::min({interval.end, blob_size, rows_end});
    return {{interval.begin, end}, position, get_row_count(end) - position};
  }
  const RowIndex stripe_row = position - position % stripe_row_count_;
  const RowIndex run_row_count = std::min(stripe_row_count_, whole_row_count - stripe_row);
  const std::uint64_t first_block = interval.begin / kMaxBlockSize;
  const RowIndex stripe_block = first_block - std::uint64_t{stripe_row} * kDataSlotCount;
  const RowIndex run_row = stripe_block % run_row_count;
  const std::uint64_t end_block = first_block + std::min(run_row_count - run_row, max_row_count);
  const std::uint64_t end = std::min(interval.end, end_block * kMaxBlockSize);
  return {{interval.begin, end},
          stripe_row + run_row,
          static_cast<RowIndex>((end - 1) / kMaxBlockSize - first_block + 1),
          static_cast<SlotIndex>(stripe_block / run_row_count)};
}

RowReadPlan Layout::plan_row_read(std::uint64_t blob_size, const ReadPlan& plan,
                                  RowIndex row) const {
  // The bytes of the blob that the row contributes, and their position in its blocks.
  const std::uint64_t offset =
      plan.slot ? (plan.interval.begin / kMaxBlockSize + row - plan.first_row) * kMaxBlockSize
                : row * kRowSize;
  const std::uint64_t size = plan.slot ? kMaxBlockSize : kRowSize;
  const std::uint64_t position = plan.slot.value_or(0) * kMaxBlockSize;
  RowReadPlan result{get_block_size(get_row_size(blob_size, row)),
                     {position + std::max(plan.interval.begin, offset) - offset,
                      position + std::min(plan.interval.end - offset, size)}};
  for (auto slot = result.interval.begin / result.block_size;
       slot * result.block_size < result.interval.end; ++slot) {
    result.direct_slots.insert(static_cast<int>(slot));
  }
  return result;
}

bool is_known_layout(BlobLayout layout) { return layout <= kLongestLayout; }

const Layout& get_layout(BlobLayout layout) {
  DODECA_CHECK(is_known_layout(layout));
  return kLayouts[to_integer(layout)];
}

}  // namespace dodeca
