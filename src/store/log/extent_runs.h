#pragma once

// Groups extents into runs, each of which one read covers.

#include <span>
#include <vector>

#include "store/log/extent.h"

namespace dodeca::store {

// A hard disk needs 10 ms for this size, which is what a client's read may have to wait.
inline constexpr std::uint64_t kMaxRunSize = 2 << 20;

template <class Item>
void sort_by_position(std::vector<Item>& items) {
  std::ranges::sort(items, {}, [](const Item& item) {
    return std::pair(item.extent.segment, item.extent.offset);
  });
}

// Returns the first of `items`, and those that follow it at less than `max_gap_size` each.
// Requires: they are sorted by the position of their member `extent`.
template <class Item>
std::span<const Item> take_extent_run(std::span<const Item> items, std::uint64_t max_gap_size) {
  const Extent& first = items.front().extent;
  std::uint64_t end_offset = first.get_end_offset();
  std::size_t count = 1;
  for (; count < items.size(); ++count) {
    const Extent& next = items[count].extent;
    if (next.segment != first.segment || next.offset - end_offset > max_gap_size) break;
    end_offset = next.get_end_offset();
    if (end_offset > first.offset + kMaxRunSize) break;
  }
  return items.first(count);
}

}  // namespace dodeca::store
