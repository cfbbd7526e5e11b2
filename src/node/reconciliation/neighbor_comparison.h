#pragma once

#include <utility>

#include "common/ids.h"

namespace dodeca {

// Which neighbors in the ring of a group's owners are not known to have this owner's records.
class NeighborComparison {
 public:
  // The next owner that is up: its slot, and the last epoch at which it had to catch up.
  using Successor = std::pair<SlotIndex, Epoch>;

  bool is_successor_due() const { return is_successor_due_; }
  bool is_predecessor_due() const { return is_predecessor_due_; }
  bool is_due() const { return is_successor_due_ || is_predecessor_due_; }
  void request_both() { is_successor_due_ = is_predecessor_due_ = true; }
  // Returns whether it has changed.
  bool update_successor(Successor successor) {
    return std::exchange(successor_, successor) != successor;
  }

  // A round of the exchange that found writes too young to compare. It decides nothing.
  void finish_unsettled_round() { is_settled_ = false; }
  void finish_settled_round(bool is_successor_equal, bool is_predecessor_equal) {
    is_settled_ = true;
    is_successor_due_ &= !is_successor_equal;
    is_predecessor_due_ &= !is_predecessor_equal;
  }

  // Whether to ask the neighbors directly.
  bool is_direct_due() const { return is_direct_due_; }
  void request_direct() { is_direct_due_ = true; }
  // Each returns whether to ask that neighbor now. A change meanwhile makes it due again.
  bool start_direct_with_successor() {
    is_direct_due_ = false;
    return std::exchange(is_successor_due_, false);
  }
  bool start_direct_with_predecessor() {
    return is_settled_ && std::exchange(is_predecessor_due_, false);
  }

  // An offer is another owner's report of a different root hash.
  void add_offer(SlotIndex slot) { offering_slots_.insert(slot); }
  bool has_offers() const { return !offering_slots_.empty(); }
  SlotSet take_offers() { return std::exchange(offering_slots_, {}); }

 private:
  bool is_successor_due_ = false;
  bool is_predecessor_due_ = false;
  bool is_settled_ = false;
  bool is_direct_due_ = false;
  Successor successor_;
  SlotSet offering_slots_;
};

}  // namespace dodeca
