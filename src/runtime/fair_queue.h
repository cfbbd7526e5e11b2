#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "runtime/task.h"

namespace dodeca {

// Start-time fair queueing: the classes share a resource by weight, and the items of one class
// leave in the order of their arrival. `Item` derives from UnlinkingListHook.
template <class Item, std::size_t kClassCount>
class FairQueue {
 public:
  explicit FairQueue(const std::array<std::uint64_t, kClassCount>& inverse_weights)
      : inverse_weights_(inverse_weights) {}

  bool is_empty() const { return std::ranges::all_of(items_, &UnlinkingList<Item>::empty); }
  void push_item(std::size_t class_index, Item& item) {
    // An idle class accumulates no credit.
    virtual_times_[class_index] = std::max(virtual_times_[class_index], virtual_time_);
    items_[class_index].push_back(item);
  }
  // Requires: !is_empty().
  Item& pop_item() {
    std::size_t next = kClassCount;
    for (std::size_t index = 0; index < kClassCount; ++index) {
      if (items_[index].empty()) continue;
      if (next == kClassCount || virtual_times_[index] < virtual_times_[next]) next = index;
    }
    virtual_time_ = virtual_times_.at(next);
    Item& item = items_[next].front();
    item.unlink();
    return item;
  }
  void charge_cost(std::size_t class_index, std::uint64_t cost) {
    virtual_times_[class_index] += cost * inverse_weights_[class_index];
  }

 private:
  const std::array<std::uint64_t, kClassCount> inverse_weights_;
  std::array<UnlinkingList<Item>, kClassCount> items_;
  std::array<std::uint64_t, kClassCount> virtual_times_{};
  std::uint64_t virtual_time_ = 0;  // Of the class of the last item, when that left.
};

}  // namespace dodeca
