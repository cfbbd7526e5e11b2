#pragma once

// Groups extents into runs, each of which one read covers.

#include <span>

#include "store/log/extent.h"

namespace dodeca::store {

// A hard disk needs 10 ms for this size, which is what a client's read may have to wait.
inline constexpr std::uint64_t kMaxRunSize = 2 << 20;

// Returns the first of `items`, and those that follow it at less than `max_gap_size` each.
// Requires: they are sorted by the position of their member `extent`.
template <class Item>
std::span<const Item> take_extent_run(std::span<const Item> items, std::uint64_t max_gap_size,
                                      std::uint64_t max_run_size = kMaxRunSize) {
  const Extent& first = items.front().extent;
  std::uint64_t end_offset = first.offset + first.rows.get_stored_size();
  std::size_t count = 1;
  for (; count < items.size(); ++count) {
    const Extent& next = items[count].extent;
    if (next.segment != first.segment || next.offset - end_offset > max_gap_size) break;
    end_offset = next.offset + next.rows.get_stored_size();
    if (end_offset > first.offset + max_run_size) break;
  }
  return items.first(count);
}

// Appends copies of `item` whose extents are the parts of its own, each of about kMaxRunSize or
// less.
template <class Item>
void append_slices(std::vector<Item>& items, const Item& item) {
  constexpr RowIndex kMaxRowsPerSlice = kMaxRunSize / kMaxBlockSize;
  const std::uint64_t end_row = item.extent.rows.get_end_row();
  for (std::uint64_t row = item.extent.rows.first_row; row < end_row; row += kMaxRowsPerSlice) {
    items.emplace_back(item).extent =
        item.extent.get_slice(row, std::min(end_row, row + kMaxRowsPerSlice));
  }
}

}  // namespace dodeca::store
